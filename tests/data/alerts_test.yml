# For `promtool test rules`. Each test has a node in trouble, `a`, beside nodes that are only nearly so.
rule_files: [../../packaging/monitoring/alerts.yml]
evaluation_interval: 1m

tests:
  - name: a node that stays down alerts, and one that misses a scrape does not
    interval: 1m
    input_series:
      - {series: 'up{job="larkspur", instance="a"}', values: 1 0 0}
      - {series: 'up{job="larkspur", instance="b"}', values: 1 1 0}
      - {series: 'up{job="other", instance="c"}', values: 0 0 0}
    alert_rule_test:
      - alertname: LarkspurDown
        eval_time: 2m
        exp_alerts:
          - exp_labels: {job: larkspur, instance: a, severity: critical}
            exp_annotations: {summary: a does not answer.}

  - name: three restarts alert, and an upgrade does not
    interval: 1m
    input_series:
      - {series: 'process_start_time_seconds{job="larkspur", instance="a"}', values: 1 2 3 4}
      - {series: 'process_start_time_seconds{job="larkspur", instance="b"}', values: 1 1 2 2}
    alert_rule_test:
      - alertname: LarkspurRestarting
        eval_time: 3m
        exp_alerts:
          - exp_labels: {job: larkspur, instance: a, severity: warning}
            exp_annotations: {summary: a has restarted 3 times in half an hour.}

  - name: a home node without peers is cut off but not behind, and a public one without callers is unreachable
    interval: 1m
    input_series:
      - {series: 'larkspur_peers{instance="a", direction="outbound"}', values: 0x130}
      - {series: 'larkspur_peers{instance="a", direction="inbound"}', values: 0x130}
      - {series: 'larkspur_peer_slots{instance="a", direction="outbound"}', values: 8x130}
      - {series: 'larkspur_peer_slots{instance="a", direction="inbound"}', values: 0x130}
      - {series: 'larkspur_ready{instance="a"}', values: 0x130}
      - {series: 'larkspur_peers{instance="b", direction="outbound"}', values: 4x130}
      - {series: 'larkspur_peers{instance="b", direction="inbound"}', values: 0x130}
      - {series: 'larkspur_peer_slots{instance="b", direction="outbound"}', values: 8x130}
      - {series: 'larkspur_peer_slots{instance="b", direction="inbound"}', values: 120x130}
    alert_rule_test:
      - alertname: LarkspurNoPeers
        eval_time: 2m
        exp_alerts:
          - exp_labels: {instance: a, severity: critical}
            exp_annotations: {summary: a has no peers.}
      - {alertname: LarkspurBehind, eval_time: 20m}
      - alertname: LarkspurFewOutboundPeers
        eval_time: 20m
        exp_alerts:
          - exp_labels: {instance: a, direction: outbound, severity: warning}
            exp_annotations: {summary: a has only 0 outbound peers.}
      - {alertname: LarkspurUnreachable, eval_time: 1h}
      - alertname: LarkspurUnreachable
        eval_time: 2h
        exp_alerts:
          - exp_labels: {instance: b, direction: inbound, severity: warning}
            exp_annotations: {summary: "b is public, but nobody links to it."}

  - name: a node that is seldom ready alerts, and one that caught up once does not
    interval: 1m
    input_series:
      - {series: 'larkspur_ready{instance="a"}', values: 1 0 0 0 1 0 0 0 1}
      - {series: 'larkspur_ready{instance="b"}', values: 1 1 1 1 1 1 0 0 1}
      - {series: 'larkspur_peers{instance="a", direction="outbound"}', values: 8x8}
      - {series: 'larkspur_peers{instance="b", direction="outbound"}', values: 8x8}
    alert_rule_test:
      - alertname: LarkspurBehind
        eval_time: 8m
        exp_alerts:
          - exp_labels: {instance: a, severity: critical}
            exp_annotations: {summary: "a has peers, but does not keep up with them."}

  - name: a line that is mostly too thin alerts, and one that was so in one spike does not
    interval: 1m
    input_series:
      - {series: 'larkspur_line_too_thin{instance="a"}', values: 0 0 1 1 0 1 1}
      - {series: 'larkspur_line_too_thin{instance="b"}', values: 0 0 0 0 0 1 0}
    alert_rule_test:
      - alertname: LarkspurLineTooThin
        eval_time: 6m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: "a can't take payments in as fast as they are made."}

  - name: silence alerts on the main network only
    interval: 1m
    input_series:
      - {series: 'larkspur_deliveries_total{instance="a"}', values: 5x20}
      - {series: 'larkspur_deliveries_total{instance="b"}', values: 5x20}
      - {series: 'larkspur_deliveries_total{instance="c"}', values: 5+1x20}
      - {series: 'larkspur_info{instance="a", network="lark"}', values: 1x20}
      - {series: 'larkspur_info{instance="b", network="test"}', values: 1x20}
      - {series: 'larkspur_info{instance="c", network="lark"}', values: 1x20}
    alert_rule_test:
      - alertname: LarkspurHearsNothing
        eval_time: 20m
        exp_alerts:
          - exp_labels: {instance: a, severity: critical}
            exp_annotations: {summary: a has had no payment from the main network for 15 minutes.}

  - name: a height that stands still alerts only on a node that follows the chain
    interval: 1m
    input_series:
      - {series: 'larkspur_chain_height{instance="a"}', values: 7x20}
      - {series: 'larkspur_chain_height{instance="b"}', values: 0x20}
      - {series: 'larkspur_chain_height{instance="c"}', values: 7+1x20}
      - {series: 'larkspur_info{instance="a", ledger="chain"}', values: 1x20}
      - {series: 'larkspur_info{instance="b", ledger="open"}', values: 1x20}
      - {series: 'larkspur_info{instance="c", ledger="chain"}', values: 1x20}
    alert_rule_test:
      - alertname: LarkspurNoBlocks
        eval_time: 20m
        exp_alerts:
          - exp_labels: {instance: a, severity: critical}
            exp_annotations: {summary: a has had no block for 15 minutes.}

  - name: lasting refusals alert, and neither one burst nor wallets' own mistakes do
    interval: 1m
    input_series:
      - {series: 'larkspur_submissions_total{instance="a", answer="pool-full"}', values: 0+1x6}
      - {series: 'larkspur_submissions_total{instance="b", answer="queue-full"}', values: 0 0 0 0 0 900 900}
      - {series: 'larkspur_submissions_total{instance="b", answer="bad-signature"}', values: 0+9x6}
      - {series: 'larkspur_gateway_submissions_total{instance="c", answer="queue-full"}', values: 0+1x6}
    alert_rule_test:
      - alertname: LarkspurRefusingWallets
        eval_time: 6m
        exp_alerts:
          - exp_labels: {instance: a, answer: pool-full, severity: critical}
            exp_annotations: {summary: a keeps refusing wallets with pool-full.}
          - exp_labels: {instance: c, answer: queue-full, severity: critical}
            exp_annotations: {summary: c keeps refusing wallets with queue-full.}

  - name: each other kind of refusal has an alert, and so has a ledger that lags
    interval: 1m
    input_series:
      - {series: 'larkspur_submissions_total{instance="a", answer="first-hop-away"}', values: 0+1x20}
      - {series: 'larkspur_submissions_total{instance="a", answer="accepted"}', values: 0x20}
      - {series: 'larkspur_gateway_submissions_total{instance="a", answer="ledger-behind"}', values: 0+1x20}
      - {series: 'larkspur_submissions_total{instance="b", answer="accepted"}', values: 0+5x20}
      - {series: 'larkspur_submissions_total{instance="b", answer="unfunded"}', values: 0+1x20}
      - {series: 'larkspur_submissions_total{instance="b", answer="bad-expiry"}', values: 0+9x20}
      - {series: 'larkspur_gateway_requests_total{instance="a", result="served"}', values: 0+5x20}
      - {series: 'larkspur_gateway_requests_total{instance="a", result="limited"}', values: 0+9x20}
      - {series: 'larkspur_gateway_requests_total{instance="b", result="served"}', values: 0+5x20}
      - {series: 'larkspur_gateway_requests_total{instance="b", result="limited"}', values: 0+1x20}
      - {series: 'larkspur_draining{instance="a"}', values: 1x20}
      - {series: 'larkspur_draining{instance="b"}', values: 0x19 1}
      - {series: 'larkspur_chain_blocks_behind_peers{instance="a"}', values: 3x20}
      - {series: 'larkspur_chain_blocks_behind_peers{instance="b"}', values: 3x20}
      - {series: 'larkspur_info{instance="a", ledger="chain"}', values: 1x20}
      - {series: 'larkspur_info{instance="b", ledger="open"}', values: 1x20}
    alert_rule_test:
      - alertname: LarkspurRefusingWallets
        eval_time: 20m
        exp_alerts:
          - exp_labels: {instance: a, answer: first-hop-away, severity: critical}
            exp_annotations: {summary: a keeps refusing wallets with first-hop-away.}
          - exp_labels: {instance: a, answer: ledger-behind, severity: critical}
            exp_annotations: {summary: a keeps refusing wallets with ledger-behind.}
      - alertname: LarkspurRejectingPayments
        eval_time: 20m
        exp_alerts:
          - exp_labels: {instance: b, answer: bad-expiry, severity: warning}
            exp_annotations: {summary: b answers bad-expiry more often than it accepts a payment.}
      - alertname: LarkspurGatewayLimiting
        eval_time: 20m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: a turns away most requests to its gateway.}
      - alertname: LarkspurLeftDraining
        eval_time: 20m
        exp_alerts:
          - exp_labels: {instance: a, severity: critical}
            exp_annotations: {summary: "a was drained and not restarted, so it refuses payments."}
      - alertname: LarkspurLedgerBehind
        eval_time: 20m
        exp_alerts:
          - exp_labels: {instance: a, severity: critical}
            exp_annotations: {summary: a is 3 blocks behind its peers.}

  - name: the pool alerts before wallets are refused, and the disk by what the pool may still need
    interval: 1m
    input_series:
      - {series: 'larkspur_pool_bytes{instance="a"}', values: 350000000x6}
      - {series: 'larkspur_pool_bytes{instance="b"}', values: 0x6}
      - {series: 'larkspur_pool_limit_bytes{instance="a"}', values: 500000000x6}
      - {series: 'larkspur_pool_limit_bytes{instance="b"}', values: 500000000x6}
      - {series: 'larkspur_disk_available_bytes{instance="a"}', values: 1073741824x6}
      - {series: 'larkspur_disk_available_bytes{instance="b"}', values: 1073741824x6}
    alert_rule_test:
      - alertname: LarkspurPoolFilling
        eval_time: 6m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: a has its pool 70% full.}
      - alertname: LarkspurDiskLow
        eval_time: 6m
        exp_alerts:
          - exp_labels: {instance: b, severity: warning}
            exp_annotations: {summary: b has only 1GiB of disk left.}

  - name: one wait in ten that is long alerts, and neither one in a thousand nor having no wallets does
    interval: 1m
    input_series:
      - {series: 'larkspur_acknowledgement_seconds_bucket{instance="a", le="0.25"}', values: 0+9x15}
      - {series: 'larkspur_acknowledgement_seconds_bucket{instance="a", le="0.5"}', values: 0+10x15}
      - {series: 'larkspur_acknowledgement_seconds_bucket{instance="a", le="+Inf"}', values: 0+10x15}
      - {series: 'larkspur_acknowledgement_seconds_bucket{instance="b", le="0.25"}', values: 0+999x15}
      - {series: 'larkspur_acknowledgement_seconds_bucket{instance="b", le="0.5"}', values: 0+1000x15}
      - {series: 'larkspur_acknowledgement_seconds_bucket{instance="b", le="+Inf"}', values: 0+1000x15}
      - {series: 'larkspur_acknowledgement_seconds_bucket{instance="c", le="0.25"}', values: 0x15}
      - {series: 'larkspur_acknowledgement_seconds_bucket{instance="c", le="+Inf"}', values: 0x15}
    alert_rule_test:
      - alertname: LarkspurDiskSlow
        eval_time: 15m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: a keeps wallets waiting for its disk.}

  - name: a clock that stays far from the chain's alerts, and one that is soon put right does not
    interval: 1m
    input_series:
      - {series: 'larkspur_clock_wrong{instance="a"}', values: 1x6}
      - {series: 'larkspur_clock_wrong{instance="b"}', values: 1 1 1 0 0 0 0}
    alert_rule_test:
      - alertname: LarkspurClockWrong
        eval_time: 6m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: "a has a clock that is over a minute from its chain's."}

  - name: a send proxy that stays down alerts, and one that restarts does not
    interval: 1m
    input_series:
      - {series: 'larkspur_send_proxy_down{instance="a"}', values: 0 1 1}
      - {series: 'larkspur_send_proxy_down{instance="b"}', values: 1 0 1}
    alert_rule_test:
      - alertname: LarkspurProxyDown
        eval_time: 2m
        exp_alerts:
          - exp_labels: {instance: a, severity: critical}
            exp_annotations: {summary: "a refuses payments, since its send proxy is down."}
