# Alert rules for Prometheus. They assume that the scrape job is called epochrelay.
groups:
  - name: epochrelay
    rules:
      - alert: EpochrelayAPIDown
        expr: up{job="epochrelay"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The API does not answer. Switching goes on, but nothing is watching it.
      - alert: EpochrelayZoneNotLive
        expr: epochrelay_zone_age_seconds > 15
        labels: {severity: critical}
        annotations:
          summary: "No leader of {{ $labels.zone }} answers. Without one, its relays are on their defaults."
      - alert: EpochrelayZoneUnbegun
        expr: epochrelay_zone_unbegun > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.zone }} has no log or only an old one, and grants nothing until it is begun."
      - alert: EpochrelayRelayInactive
        expr: epochrelay_relays_inactive > 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "A relay of {{ $labels.zone }} is on no group. Only its backup protects its section."
      - alert: EpochrelayRelaySilent
        expr: epochrelay_relays_silent > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} relays of {{ $labels.zone }} are silent, and keep their backups slow."
      - alert: EpochrelayChangeStalled
        expr: epochrelay_zone_change_stalled > 0
        labels: {severity: critical}
        annotations:
          summary: "A change of mode in {{ $labels.zone }} is stalled. It is coordinated, but may be slower than either mode."
      - alert: EpochrelayModeNotAchieved
        expr: epochrelay_zone_mode_shortfall{code!="recloses"} > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.zone }} has less than the mode that was ordered: {{ $labels.code }} {{ $labels.relay }}"
      - alert: EpochrelayOrderUnmet
        expr: epochrelay_zone_orders_unmet > 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.zone }} does not meet a standing order. `ctl orders --unmet` says why."
      - alert: EpochrelayOrderOverdue
        expr: epochrelay_zone_orders_overdue > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.zone }} keeps a standing order that is cancelled or past its end. `ctl orders --unmet` says why."
      - alert: EpochrelayStillRecloses
        expr: epochrelay_zone_mode_shortfall{code="recloses"} > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.relay }} of {{ $labels.zone }} goes on reclosing, though fast trip is ordered."
      - alert: EpochrelayNoFastTrip
        expr: epochrelay_zone_no_fast_trip > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.zone }} has fire risk, and no fast trip. Its zone gives the cause and the remedy."
      - alert: EpochrelayReclosesBetweenModes
        expr: epochrelay_zone_recloses_between_modes > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.zone }} would reclose between two of its modes for fire. Order only one of them, and roll out a plan from plan --keep."
      - alert: EpochrelayProofOutdated
        expr: epochrelay_zone_proof_outdated > 0
        labels: {severity: warning}
        annotations:
          summary: "Only an earlier release has proven the settings of {{ $labels.zone }}, or its ordered pairs are not accepted. Verify them, or plan again."
      - alert: EpochrelayExposure
        expr: epochrelay_zone_exposures > epochrelay_relays_local
        labels: {severity: critical}
        annotations:
          summary: "A tie or an island of {{ $labels.zone }} is closed without its settings."
      - alert: EpochrelaySwitchStuckOpen
        expr: epochrelay_zone_switches_stuck_open > 0
        labels: {severity: critical}
        annotations:
          summary: "A switch of {{ $labels.zone }} has load cut off, and does not close by itself."
      - alert: EpochrelayRelayBypassed
        expr: epochrelay_relays_bypassed > 0
        labels: {severity: critical}
        annotations:
          summary: "A relay of {{ $labels.zone }} is declared out. It must stay bypassed until it is reinstated."
      - alert: EpochrelayRelayAstray
        expr: epochrelay_relays_astray > 0
        labels: {severity: critical}
        annotations:
          summary: "A relay of {{ $labels.zone }} is on an unexpected group. Release the relay to put it back."
      - alert: EpochrelayNoSpareAgent
        expr: epochrelay_agents_spare == 0
        labels: {severity: warning}
        annotations:
          summary: "One more agent's restart would stop {{ $labels.zone }}."
      - alert: EpochrelayRelayLocal
        expr: epochrelay_relays_local > epochrelay_relays_astray
        labels: {severity: critical}
        annotations:
          summary: "A relay of {{ $labels.zone }} is in local control. Its pairs may not be coordinated, and the feeder has no leases."
      - alert: EpochrelayPassRevoked
        expr: epochrelay_relays_revoked > 0
        labels: {severity: critical}
        annotations:
          summary: "A relay of {{ $labels.zone }} has lost its pass, since its fallback is in doubt."
      - alert: EpochrelayRelayUnwritable
        expr: epochrelay_relays_unwritable > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} relays of {{ $labels.zone }} can be read but not written."
      - alert: EpochrelayRelayInDoubt
        expr: epochrelay_relays_in_doubt > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} relays of {{ $labels.zone }} are not believed, or have overrun their write bound."
      - alert: EpochrelayRelayUnvouched
        expr: epochrelay_relays_unvouched > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} relays of {{ $labels.zone }} have neither alive nor direct, so no fast trip there can be confirmed."
      # A leader's series vanish while it is unheard, which must not restart a long wait.
      - alert: EpochrelayRelayUncommissioned
        expr: last_over_time(epochrelay_relays_uncommissioned[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} relays of {{ $labels.zone }} are not commissioned, and stay on their defaults."
      - alert: EpochrelaySecondNode
        expr: epochrelay_machine_second_node > 0
        labels: {severity: critical}
        annotations:
          summary: "A node of {{ $labels.machine }} runs twice: on {{ $labels.runs_on }}. Stop the one with the old folder."
      - alert: EpochrelayMachineTrouble
        expr: epochrelay_machine_trouble > 0
        for: 15s
        labels: {severity: warning}
        annotations:
          summary: "Machine {{ $labels.machine }} has trouble: {{ $labels.cause }}. See ctl machines."
      - alert: EpochrelayAgentDown
        expr: epochrelay_agents_ready < epochrelay_agents
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "An agent of {{ $labels.zone }} is down or cannot recover."
      - alert: EpochrelayDiskFailing
        expr: epochrelay_agents_disk_failing > 0
        labels: {severity: warning}
        annotations:
          summary: "An agent of {{ $labels.zone }} cannot write to its disk."
      - alert: EpochrelayStateDamaged
        expr: epochrelay_agents_state_damaged > 0
        labels: {severity: critical}
        annotations:
          summary: "An agent of {{ $labels.zone }} found its stored state corrupt. Check its disk."
      - alert: EpochrelayRecordFailing
        expr: epochrelay_agents_record_failing > 0
        labels: {severity: critical}
        annotations:
          summary: "An agent of {{ $labels.zone }} cannot write the retained record. Its disk may be full."
      - alert: EpochrelayRecordBehind
        expr: epochrelay_agents_record_behind > 0
        labels: {severity: warning}
        annotations:
          summary: "An agent of {{ $labels.zone }} has yet to copy all of the retained record. Replace no other agent's disk meanwhile."
      - alert: EpochrelayClockSkewed
        expr: epochrelay_agents_clock_skewed > 0
        for: 15s
        labels: {severity: warning}
        annotations:
          summary: "The clocks of the agents of {{ $labels.zone }} and the API disagree, which can leave its record in doubt."
      - alert: EpochrelayLeaderFlapping
        expr: increase(epochrelay_elections_total[10m]) > 5
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.zone }} keeps changing its leader."
      - alert: EpochrelaySiteUnbound
        expr: last_over_time(epochrelay_sites_unbound[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.zone }} counts {{ $value }} sites or ties at nameplate, for want of their status."
      - alert: EpochrelayHoldForgotten
        expr: last_over_time(epochrelay_zone_holds[5m]) > 0
        for: 12h
        labels: {severity: info}
        annotations:
          summary: "{{ $labels.zone }} has had an operator's hold for 12 hours."
      - alert: EpochrelayRequestsRefused
        expr: sum(increase(epochrelay_api_requests_total{code=~"unauthenticated|forbidden|cross_origin"}[10m])) > 20
        labels: {severity: warning}
        annotations:
          summary: The API keeps getting requests without the right token.
