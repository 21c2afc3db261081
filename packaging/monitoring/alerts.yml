# docs/operators/operating.md says what to do about each. `critical` means that payments are not getting through.
groups:
  - name: larkspur
    rules:
      - alert: LarkspurDown
        expr: up{job="larkspur"} == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} does not answer."}

      - alert: LarkspurRestarting
        expr: changes(process_start_time_seconds{job="larkspur"}[30m]) >= 3
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has restarted {{ $value }} times in half an hour."}

      - alert: LarkspurNoPeers
        expr: sum without (direction) (larkspur_peers) == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} has no peers."}

      - alert: LarkspurFewOutboundPeers
        expr: larkspur_peers{direction="outbound"} < larkspur_peer_slots / 2
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has only {{ $value }} outbound peers."}

      - alert: LarkspurUnreachable
        expr: larkspur_peers{direction="inbound"} == 0 and larkspur_peer_slots > 0
        for: 2h
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is public, but nobody links to it."}

      - alert: LarkspurBehind
        # An average, since a node on too slow a link is ready now and then.
        expr: avg_over_time(larkspur_ready[5m]) < 0.5 and sum without (direction) (larkspur_peers) > 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} has peers, but does not keep up with them."}

      - alert: LarkspurLineTooThin
        expr: avg_over_time(larkspur_line_too_thin[5m]) > 0.5
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} can't take payments in as fast as they are made."}

      - alert: LarkspurHearsNothing
        expr: rate(larkspur_deliveries_total[10m]) == 0 and on (job, instance) larkspur_info{network="lark"}
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} has had no payment from the main network for 15 minutes."}

      - alert: LarkspurNoBlocks
        expr: changes(larkspur_chain_height[10m]) == 0 and on (job, instance) larkspur_info{ledger="chain"}
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} has had no block for 15 minutes."}

      - alert: LarkspurLedgerBehind
        expr: larkspur_chain_blocks_behind_peers > 1 and on (job, instance) larkspur_info{ledger="chain"}
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} is {{ $value }} blocks behind its peers."}

      - alert: LarkspurRefusingWallets
        expr: >-
          increase(larkspur_submissions_total{answer=~"queue-full|pool-full|disk-failed|ledger-behind|first-hop-away"}[2m]) > 0
          or increase(larkspur_gateway_submissions_total{answer=~"queue-full|pool-full|disk-failed|ledger-behind"}[2m]) > 0
        for: 3m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} keeps refusing wallets with {{ $labels.answer }}."}

      - alert: LarkspurRejectingPayments
        # Any wallet may make a mistake. Not at a gateway, where any stranger could set this off.
        expr: >-
          rate(larkspur_submissions_total{answer!~"accepted|queue-full|pool-full|disk-failed|ledger-behind|first-hop-away|proxy-down|draining"}[10m])
          > ignoring (answer) group_left rate(larkspur_submissions_total{answer="accepted"}[10m])
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} answers {{ $labels.answer }} more often than it accepts a payment."}

      - alert: LarkspurGatewayLimiting
        expr: >-
          rate(larkspur_gateway_requests_total{result="limited"}[10m])
          > ignoring (result) rate(larkspur_gateway_requests_total{result="served"}[10m])
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} turns away most requests to its gateway."}

      - alert: LarkspurLeftDraining
        expr: larkspur_draining == 1
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} was drained and not restarted, so it refuses payments."}

      - alert: LarkspurProxyDown
        expr: larkspur_send_proxy_down == 1
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} refuses payments, since its send proxy is down."}

      - alert: LarkspurPoolFilling
        expr: larkspur_pool_bytes / larkspur_pool_limit_bytes > 0.5
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has its pool {{ $value | humanizePercentage }} full."}

      - alert: LarkspurClockWrong
        expr: larkspur_clock_wrong == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has a clock that is over a minute from its chain's."}

      - alert: LarkspurDiskSlow
        expr: histogram_quantile(0.99, rate(larkspur_acknowledgement_seconds_bucket[5m])) > 0.25
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} keeps wallets waiting for its disk."}

      - alert: LarkspurDiskLow
        # The pool may yet grow to its limit, and a disk that fills up stops the node.
        expr: larkspur_disk_available_bytes < 2 * (larkspur_pool_limit_bytes - larkspur_pool_bytes) + 256 * 2^20
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has only {{ $value | humanize1024 }}B of disk left."}
