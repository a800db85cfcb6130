# Example Prometheus alert rules. They assume that the job "kernwick" scrapes /metrics of every gateway.
groups:
  - name: kernwick
    rules:
      - alert: KernwickGatewayDown
        expr: up{job="kernwick"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The gateway does not answer scrapes.
          runbook: docs/operations.md#replace-a-gateway
      - alert: KernwickNoQuorum
        expr: kernwick_ledger_quorum == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: The ledger of this gateway's site does not answer, so the site can neither publish nor clear a zone.
          runbook: docs/operations.md#lost-quorum
      - alert: KernwickVoterInactive
        expr: kernwick_ledger_active_voters < kernwick_ledger_voters
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A voter is unreachable, catching up or without a disk. Another failure may stop the site.
          runbook: docs/operations.md#replace-a-gateway
      - alert: KernwickFrequentElections
        expr: changes(kernwick_ledger_term[15m]) > 3
        labels: {severity: warning}
        annotations:
          summary: The ledger's leader keeps changing. Check the gateways' CPU, disks and network.
          runbook: docs/operations.md#sizing
      - alert: KernwickGatewayStale
        expr: kernwick_staleness_seconds > 5
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The gateway is not current with its site's ledger, and neither are its devices.
          runbook: docs/operations.md#lost-quorum
      - alert: KernwickSafetyMessagePending
        expr: kernwick_oldest_pending_message_age_seconds{priority="safety"} > 30
        labels: {severity: critical}
        annotations:
          summary: A required device has not confirmed a safety message for 30 s.
          runbook: docs/operations.md#a-stuck-robot
      - alert: KernwickSafetyMessagesSlow
        expr: kernwick_completion_p99_seconds{priority="safety"} > 2
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The p99 latency of safety messages is above 2 s.
          runbook: docs/operations.md#a-stuck-robot
      - alert: KernwickPositionsUnusable
        expr: kernwick_positions_stale == 1 or kernwick_unknown_positions > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The position feed is stale or a robot has no position, so no zone is clear.
          runbook: docs/operations.md#a-stuck-robot
      - alert: KernwickDevicesDisconnected
        expr: kernwick_connected_members / kernwick_members < 0.8
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: More than a fifth of the site's members are not connected.
          runbook: docs/operations.md#a-stuck-robot
      - alert: KernwickCapacityLow
        expr: kernwick_capacity_used_ratio > 0.8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The ledger is near {{ $labels.limit }}. From 90% it accepts only safety messages.
          runbook: docs/operations.md#sizing
      - alert: KernwickDiskLow
        expr: kernwick_disk_available_bytes / kernwick_disk_size_bytes < 0.15
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Less than 15% of the data directory's disk is free.
          runbook: docs/operations.md#sizing
      - alert: KernwickPacketLoss
        expr: rate(kernwick_lost_datagrams_total[10m]) / rate(kernwick_sent_datagrams_total[10m]) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: More than 10% of the gateway's datagrams are lost.
          runbook: docs/operations.md#sizing
      - alert: KernwickHandshakesRejected
        expr: rate(kernwick_dropped_datagrams_total{reason="rejected"}[10m]) > 0.1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: A removed, expired or foreign node keeps dialing.
          runbook: docs/operations.md#renew-certificates
      - alert: KernwickCertificateExpiring
        expr: kernwick_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: The {{ $labels.certificate }} certificate expires within 30 days.
          runbook: docs/operations.md#renew-certificates
      - alert: KernwickDuplicateName
        expr: kernwick_duplicate_names > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Members of two sites have the same name.
          runbook: docs/operations.md#enroll-a-device
      - alert: KernwickAuditLogIncomplete
        expr: kernwick_audit_failing == 1 or kernwick_audit_truncated == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The audit log cannot be written, or max_audit_size deletes events before audit_retention ends.
          runbook: docs/operations.md#sizing
