# Example alert rules for Prometheus. Each description says what to do first.
# A rate needs two scrapes in its range, so the ranges are 3 minutes, for Prometheus's default of one scrape a minute.
# Those rules wait as long, so that one bad moment pages nobody.
groups:
  - name: millrace
    rules:
      - alert: MillraceResultsLate
        expr: |
          sum by (job) (rate(millrace_result_delay_seconds_bucket{le="0.3"}[3m]))
            / sum by (job) (rate(millrace_result_delay_seconds_count[3m])) < 0.99
        for: 3m
        labels: {severity: page}
        annotations:
          summary: Over 1% of results come later than 300 ms
          description: Look in 'millrace status' for a slow node or a heavy query

      # Windows that never come are in no histogram.
      - alert: MillraceResultsStalled
        expr: |
          max by (job, instance) (millrace_shard_lag_seconds{lane!~".*heavy.*"}) > 5
            or millrace_tick_age_seconds > 5
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} is over 5 s behind, or has lost the leader"
          description: Look in 'millrace status' for a late fork. Then check that most voters are up and can reach each other

      - alert: MillraceRefusingRecords
        expr: sum by (job) (rate(millrace_http_replies_total{code="429"}[3m])) > 0
        for: 3m
        labels: {severity: page}
        annotations:
          summary: Clients are being refused for overload or a full disk
          description: See docs/overload.md, and check the disks

      # Their writers were told that all went well. The range is long, so that a few a day are seen too.
      - alert: MillraceRejectingRows
        expr: sum by (job) (increase(millrace_records_rejected_total[10m])) > 0
        labels: {severity: warn}
        annotations:
          summary: Points or connectors' messages are being rejected, and count in no query
          description: Find the stream in 'millrace status', and read the reasons in it

      - alert: MillraceCopiesShort
        expr: millrace_copies_short > 0
        for: 5m
        labels: {severity: warn}
        annotations:
          summary: "{{ $labels.instance }} lacks copies that it should hold"
          description: Retire no node until it clears. See docs/failures.md

      - alert: MillraceBacklog
        expr: avg_over_time(millrace_backlog_seconds[3m]) > 0.1
        for: 2m
        labels: {severity: warn}
        annotations:
          summary: "Work waits over 100 ms at {{ $labels.instance }}"
          description: If it is one node, check its host. If it is all, add nodes

      - alert: MillraceNodeDown
        expr: max by (job) (millrace_nodes_down) > 0 or max by (job) (up{job="millrace"}) == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: A node is down, or none answers
          description: Restart it, or declare it lost

      - alert: MillraceSinkNotDelivering
        expr: max by (job) (millrace_sinks{state=~"failing|behind|waiting"}) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: A sink is not delivering its results
          description: Read the cause in 'millrace status' or SHOW SINKS

      - alert: MillraceQueryStopped
        expr: max by (job) (millrace_queries_stopped) > 0
        labels: {severity: page}
        annotations:
          summary: A query or alarm has stopped
          description: Read the reason in 'millrace status', and replace or drop the query

      - alert: MillraceCertificateExpiring
        expr: millrace_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warn}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 30 days"
          description: Renew it
