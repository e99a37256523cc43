// Package scenarios holds the scenarios that ship, so that the binary carries them.
package scenarios

import "embed"

// Files holds each scenario as NAME.toml.
//
//go:embed *.toml
var Files embed.FS
