# Example Prometheus alert rules. They assume that the job "kernwick" scrapes /metrics of every gateway.
groups:
  - name: kernwick
    # With the default of 1 minute, an alert with `for: 30s` would take up to 2 minutes.
    interval: 15s
    rules:
      # The site of each gateway, kept for as long as it is a scrape target, so that a stopped gateway has one too.
      - record: instance:kernwick_site:info
        expr: >
          max by (instance, site) (kernwick_info{job="kernwick"})
          or on (instance) (topk by (instance) (1, last_over_time(instance:kernwick_site:info{site!=""}[6h])) and on (instance) up{job="kernwick"})
          or on (instance) group by (instance, site) (up{job="kernwick"})
      - alert: KernwickSiteDown
        expr: max by (site) (up{job="kernwick"} * on (instance) group_left (site) instance:kernwick_site:info) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No gateway of site {{ $labels.site }} answers scrapes.
          runbook: docs/operate/recovery.md#recover-a-site
      - alert: KernwickZoneNotClear
        expr: max by (site, zone) ((kernwick_zone_closed > kernwick_zone_clear) * on (instance) group_left (site) instance:kernwick_site:info)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: Zone {{ $labels.site }}/{{ $labels.zone }} is closed, but has not been clear for 30 s.
          runbook: docs/operate/operations.md#a-stuck-robot
      - alert: KernwickDuplicateIdentity
        expr: max by (site) ((kernwick_duplicate_identities > 0) * on (instance) group_left (site) instance:kernwick_site:info)
        labels: {severity: warning}
        annotations:
          summary: Several devices use the credentials of one member.
          runbook: docs/operate/operations.md#a-stuck-robot
      - alert: KernwickGatewayDown
        expr: (up{job="kernwick"} == 0) * on (instance) group_left (site) instance:kernwick_site:info
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The gateway does not answer scrapes.
          runbook: docs/operate/operations.md#replace-a-gateway
      - alert: KernwickNoQuorum
        expr: (kernwick_ledger_quorum == 0) * on (instance) group_left (site) instance:kernwick_site:info
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: The ledger of this gateway's site does not answer, so the site can neither publish nor clear a zone.
          runbook: docs/operate/recovery.md#recover-a-site
      - alert: KernwickSiteNotServing
        expr: max by (site, phase) ((kernwick_ledger_phase{phase!="serving"} == 1) * on (instance) group_left (site) instance:kernwick_site:info)
        labels: {severity: critical}
        annotations:
          summary: The site is held or halted, so no robot moves and no zone is clear until an operator acts.
          runbook: docs/operate/recovery.md#phases
      - alert: KernwickVoterInactive
        expr: max by (site) ((kernwick_ledger_active_voters < kernwick_ledger_voters) * on (instance) group_left (site) instance:kernwick_site:info)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A voter is unreachable, catching up or without a disk. Another failure may stop the site.
          runbook: docs/operate/operations.md#replace-a-gateway
      - alert: KernwickTooFewVoters
        expr: max by (site) ((kernwick_ledger_voters < 3) * on (instance) group_left (site) instance:kernwick_site:info)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The ledger has fewer than 3 voters, so one failure stops the site.
          runbook: docs/operate/operations.md#replace-a-gateway
      - alert: KernwickFrequentElections
        expr: max by (site) ((changes(kernwick_ledger_term[15m]) > 3) * on (instance) group_left (site) instance:kernwick_site:info)
        labels: {severity: warning}
        annotations:
          summary: The ledger's leader keeps changing. Check the gateways' CPU, disks and network.
          runbook: docs/operate/operations.md#sizing
      - alert: KernwickGatewayStale
        expr: (kernwick_staleness_seconds > 5) * on (instance) group_left (site) instance:kernwick_site:info
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The gateway is not current with its site's ledger, and neither are its devices.
          runbook: docs/operate/recovery.md#recover-a-site
      - alert: KernwickSafetyMessagePending
        expr: max by (site) ((kernwick_oldest_pending_message_age_seconds{priority="safety"} > 30) * on (instance) group_left (site) instance:kernwick_site:info)
        labels: {severity: warning}
        annotations:
          summary: A required device has not confirmed a safety message for 30 s.
          runbook: docs/operate/operations.md#a-stuck-robot
      - alert: KernwickSafetyMessageFailed
        expr: max by (site) ((kernwick_last_failure_timestamp_seconds{priority="safety"} > 0 > time() - 900) * on (instance) group_left (site) instance:kernwick_site:info)
        labels: {severity: warning}
        annotations:
          summary: A safety message has failed in the last 15 minutes. `kernwick events --kind outcome` names it.
          runbook: docs/operate/operations.md#a-stuck-robot
      - alert: KernwickSafetyMessagesSlow
        expr: max by (site) ((kernwick_completion_p99_seconds{priority="safety"} > 2) * on (instance) group_left (site) instance:kernwick_site:info)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The p99 latency of safety messages is above 2 s.
          runbook: docs/operate/operations.md#a-stuck-robot
      - alert: KernwickPositionsUnusable
        expr: >
          max by (site) ((kernwick_positions_stale == 1 or kernwick_unknown_positions > 0 or kernwick_removed_on_site > 0) * on (instance) group_left (site) instance:kernwick_site:info)
          unless on (site) (kernwick_zone_clear == 1) * on (instance) group_left (site) instance:kernwick_site:info
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The position feed is stale, or a robot has no position or is removed but on site, so no zone is clear.
          runbook: docs/operate/operations.md#a-stuck-robot
      - alert: KernwickDevicesDisconnected
        expr: max by (site) ((kernwick_connected_members / kernwick_members < 0.8) * on (instance) group_left (site) instance:kernwick_site:info)
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: More than a fifth of the site's members are not connected.
          runbook: docs/operate/operations.md#a-stuck-robot
      - alert: KernwickCapacityLow
        expr: max by (site, limit) ((kernwick_capacity_used_ratio > 0.8) * on (instance) group_left (site) instance:kernwick_site:info)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The ledger is near {{ $labels.limit }}. From 90% it accepts only safety messages.
          runbook: docs/operate/operations.md#sizing
      # A ledger never frees a sender's name, and a robot of 0.1.0 is full at about 3,200 long ones, before KernwickCapacityLow fires.
      - alert: KernwickSenderNamesLow
        expr: max by (site) ((kernwick_capacity_used_ratio{limit="max_sender_count"} > 0.5) * on (instance) group_left (site) instance:kernwick_site:info)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Half of max_sender_count is used, and names are never freed. Find the program that generates sender names, and give it a fixed set.
          runbook: docs/reference/configuration.md#limits
      - alert: KernwickDiskLow
        expr: (kernwick_disk_available_bytes / kernwick_disk_size_bytes < 0.15) * on (instance) group_left (site) instance:kernwick_site:info
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Less than 15% of the data directory's disk is free.
          runbook: docs/operate/operations.md#sizing
      - alert: KernwickPacketLoss
        expr: (rate(kernwick_lost_datagrams_total[10m]) / rate(kernwick_sent_datagrams_total[10m]) > 0.1) * on (instance) group_left (site) instance:kernwick_site:info
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: More than 10% of the gateway's datagrams are lost.
          runbook: docs/operate/operations.md#sizing
      - alert: KernwickHandshakesRejected
        expr: (rate(kernwick_dropped_datagrams_total{reason="rejected"}[10m]) > 0.1) * on (instance) group_left (site) instance:kernwick_site:info
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: A removed, expired or foreign node keeps dialing.
          runbook: docs/operate/operations.md#renew-certificates
      - alert: KernwickCertificateExpiring
        expr: (kernwick_certificate_expiry_timestamp_seconds - time() < 30 * 86400) * on (instance) group_left (site) instance:kernwick_site:info
        labels: {severity: warning}
        annotations:
          summary: The {{ $labels.certificate }} certificate expires within 30 days.
          runbook: docs/operate/operations.md#renew-certificates
      - alert: KernwickTokenExpiring
        expr: min by (site) ((kernwick_token_expiry_timestamp_seconds - time() < 14 * 86400) * on (instance) group_left (site) instance:kernwick_site:info)
        labels: {severity: warning}
        annotations:
          summary: An API token expires within 14 days.
          runbook: docs/reference/identity.md#list-tokens
      - alert: KernwickDuplicateName
        expr: max by (site) ((kernwick_duplicate_names > 0) * on (instance) group_left (site) instance:kernwick_site:info)
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Members of two sites have the same name.
          runbook: docs/operate/operations.md#enroll-a-device
      - alert: KernwickAuditLogIncomplete
        expr: max by (site) ((kernwick_audit_failing == 1 or kernwick_audit_truncated == 1) * on (instance) group_left (site) instance:kernwick_site:info)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The audit log cannot be written, or max_audit_size deletes events before audit_retention ends.
          runbook: docs/operate/operations.md#sizing
