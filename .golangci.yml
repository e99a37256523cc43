version: "2"
linters:
  default: standard
  enable: [errorlint, misspell, nolintlint, revive, unconvert, unparam, wastedassign]
  settings:
    errcheck:
      # These write to a terminal or a buffer, where a failure has nowhere to be reported.
      exclude-functions: [fmt.Fprint, fmt.Fprintf, fmt.Fprintln]
    revive:
      rules:
        - name: exported
          arguments: [disableStutteringCheck]
        - name: package-comments
        - name: error-return
        - name: indent-error-flow
        - name: unreachable-code
        - name: argument-limit
          arguments: [7]
  exclusions:
    rules:
      # The rig is test code. Its names are exported only so that several folders of tests can share them.
      - path: internal/systemtest/rig/
        linters: [revive]
        text: "^exported: "
formatters:
  enable: [gofmt]
issues:
  max-issues-per-linter: 0
  max-same-issues: 0
