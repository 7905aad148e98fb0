# Each rule is quiet at 5 minutes and fires by 10. Run: promtool test rules deploy/alerts.test.yml
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - interval: 15s
    input_series:
      - series: 'millrace_result_delay_seconds_count{job="millrace",instance="a"}'
        values: '0+1000x40'
      - series: 'millrace_result_delay_seconds_bucket{job="millrace",instance="a",le="0.3"}'
        values: '0+995x20 20880+980x19'
    alert_rule_test:
      - alertname: MillraceResultsLate
        eval_time: 5m
        exp_alerts: []
      - alertname: MillraceResultsLate
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: millrace, severity: page}
            exp_annotations:
              summary: Over 1% of results come later than 300 ms
              description: Look in 'millrace status' for a slow node or a heavy query

  - interval: 15s
    input_series:
      - series: 'millrace_shard_lag_seconds{job="millrace",instance="a",lane="alerts"}'
        values: '0x20 1+15x19'
      - series: 'millrace_shard_lag_seconds{job="millrace",instance="a",lane="heavy_alerts"}'
        values: '60x40'
      - series: 'millrace_tick_age_seconds{job="millrace",instance="b"}'
        values: '0.02x40'
    alert_rule_test:
      - alertname: MillraceResultsStalled
        eval_time: 5m
        exp_alerts: []
      - alertname: MillraceResultsStalled
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: millrace, instance: a, severity: page}
            exp_annotations:
              summary: "a is over 5 s behind, or has lost the leader"
              description: Look in 'millrace status' for a late fork. Then check that most voters are up and can reach each other

  - interval: 15s
    input_series:
      - series: 'millrace_http_replies_total{job="millrace",instance="a",code="429"}'
        values: '0x20 0+5x19'
    alert_rule_test:
      - alertname: MillraceRefusingRecords
        eval_time: 5m
        exp_alerts: []
      - alertname: MillraceRefusingRecords
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: millrace, severity: page}
            exp_annotations:
              summary: Clients are being refused for overload or a full disk
              description: See docs/overload.md, and check the disks

  - interval: 15s
    input_series:
      - series: 'millrace_copies_short{job="millrace",instance="a"}'
        values: '0x10 3x30'
    alert_rule_test:
      - alertname: MillraceCopiesShort
        eval_time: 5m
        exp_alerts: []
      - alertname: MillraceCopiesShort
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: millrace, instance: a, severity: warn}
            exp_annotations:
              summary: a lacks copies that it should hold
              description: Retire no node until it clears. See docs/failures.md

  - interval: 15s
    input_series:
      - series: 'millrace_backlog_seconds{job="millrace",instance="a"}'
        values: '0.01x20 0.2x19'
    alert_rule_test:
      - alertname: MillraceBacklog
        eval_time: 5m
        exp_alerts: []
      - alertname: MillraceBacklog
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: millrace, instance: a, severity: warn}
            exp_annotations:
              summary: Work waits over 100 ms at a
              description: If it is one node, check its host. If it is all, add nodes

  - interval: 15s
    input_series:
      - series: 'millrace_nodes_down{job="millrace",instance="a"}'
        values: '0x20 1x19'
      - series: 'up{job="millrace",instance="a"}'
        values: '1x40'
    alert_rule_test:
      - alertname: MillraceNodeDown
        eval_time: 5m
        exp_alerts: []
      - alertname: MillraceNodeDown
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: millrace, severity: page}
            exp_annotations:
              summary: "A node is down, or none answers"
              description: Restart it, or declare it lost

  - interval: 15s
    input_series:
      - series: 'millrace_certificate_expiry_timestamp_seconds{job="millrace",instance="a"}'
        values: '2592400x40'
    alert_rule_test:
      - alertname: MillraceCertificateExpiring
        eval_time: 5m
        exp_alerts: []
      - alertname: MillraceCertificateExpiring
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: millrace, instance: a, severity: warn}
            exp_annotations:
              summary: The certificate of a expires within 30 days
              description: Renew it

  - interval: 15s
    input_series:
      - series: 'millrace_queries_stopped{job="millrace",instance="a"}'
        values: '0x24 1x15'
    alert_rule_test:
      - alertname: MillraceQueryStopped
        eval_time: 5m
        exp_alerts: []
      - alertname: MillraceQueryStopped
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: millrace, severity: page}
            exp_annotations:
              summary: A query or alarm has stopped
              description: Read the reason in 'millrace status', and replace or drop the query

  - interval: 15s
    input_series:
      - series: 'millrace_sinks{job="millrace",instance="a",state="paused"}'
        values: '1x40'
      - series: 'millrace_sinks{job="millrace",instance="a",state="failing"}'
        values: '0x24 1x15'
    alert_rule_test:
      - alertname: MillraceSinkNotDelivering
        eval_time: 5m
        exp_alerts: []
      - alertname: MillraceSinkNotDelivering
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: millrace, severity: page}
            exp_annotations:
              summary: A sink is not delivering its results
              description: Read the cause in 'millrace status' or SHOW SINKS

  # At Prometheus's default scrape interval. No sample falls on an evaluation, as none does in a real server.
  - interval: 61s
    input_series:
      - series: 'millrace_result_delay_seconds_count{job="millrace",instance="a"}'
        values: '0+1000x12'
      - series: 'millrace_result_delay_seconds_bucket{job="millrace",instance="a",le="0.3"}'
        values: '0+680x12'
      - series: 'millrace_http_replies_total{job="millrace",instance="a",code="429"}'
        values: '0+5x12'
    alert_rule_test:
      - alertname: MillraceResultsLate
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: millrace, severity: page}
            exp_annotations:
              summary: Over 1% of results come later than 300 ms
              description: Look in 'millrace status' for a slow node or a heavy query
      - alertname: MillraceRefusingRecords
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: millrace, severity: page}
            exp_annotations:
              summary: Clients are being refused for overload or a full disk
              description: See docs/overload.md, and check the disks

  - interval: 61s
    input_series:
      - series: 'millrace_records_rejected_total{job="millrace",instance="a"}'
        values: '0x6 1x5'
    alert_rule_test:
      - alertname: MillraceRejectingRows
        eval_time: 5m
        exp_alerts: []
      - alertname: MillraceRejectingRows
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: millrace, severity: warn}
            exp_annotations:
              summary: Points or connectors' messages are being rejected, and count in no query
              description: Find the stream in 'millrace status', and read the reasons in it
