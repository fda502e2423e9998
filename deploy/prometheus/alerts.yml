# docs/guide/runbook.md has an entry for each alert.
groups:
  - name: vinterdb
    rules:
      - alert: VinterDBIntegrityAlarm
        expr: vinterdb_alarms > 0
        for: 0m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} has an integrity alarm"}
      - alert: VinterDBNodeDown
        expr: up{job="vinterdb"} == 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is unreachable"}
      - alert: VinterDBNodeStale
        expr: vinterdb_stale == 1
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} is cut off or behind"}
      - alert: VinterDBNoLogLeader
        expr: vinterdb_log_leader_id == 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} knows no log leader"}
      - alert: VinterDBCountersignatureLag
        expr: vinterdb_countersignature_lag_seconds > 10
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} sees its party's verifier lag"}
      - alert: VinterDBQuorumStalled
        expr: vinterdb_quorum_height < vinterdb_height offset 2m
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has heights that no quorum has countersigned"}
      - alert: VinterDBCommitsRefused
        expr: rate(vinterdb_refused_commits_total[5m]) + rate(vinterdb_unknown_outcomes_total[5m]) > 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} refuses commits or loses their outcomes"}
      - alert: VinterDBHighAbortRate
        expr: rate(vinterdb_aborted_transactions_total[5m]) > 1 + 0.05 * rate(vinterdb_committed_transactions_total[5m])
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} replays more than 5% aborts"}
      - alert: VinterDBArchiveFailing
        expr: vinterdb_archive_failing == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} cannot use its archive"}
      - alert: VinterDBDiskAlmostFull
        expr: vinterdb_disk_free_ratio < 0.15
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has less than 15% free disk space"}
      - alert: VinterDBCertificateExpiring
        expr: vinterdb_certificate_remaining_seconds < 30 * 86400
        labels: {severity: warning}
        annotations: {summary: "The TLS certificate of {{ $labels.instance }} expires within 30 days"}
