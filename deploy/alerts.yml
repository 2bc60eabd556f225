# Alerts for one Lanternwall server. Test them with: promtool test rules alerts_test.yml
groups:
  - name: lanternwall
    rules:
      - alert: LanternwallDown
        expr: up{job="lanternwall"} == 0 or absent(up{job="lanternwall"})
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "The server does not answer."
          action: "Start it, or read its log. Meanwhile the federation has one fault fewer to spare."

      - alert: LanternwallDiskFailing
        expr: lanternwall_state{state="disk-failing"} == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The server cannot write to its disk."
          action: "Make room. It acknowledges nothing until then, and recovers by itself."

      - alert: LanternwallWaiting
        expr: lanternwall_waiting == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The server signs nothing until other servers come back, or you give the word."
          action: "Run lanternwall status, which names them, and call their operators. To go on without them, look up the newest round at a mirror, and run lanternwall resume with its number."

      - alert: LanternwallNotServing
        expr: avg_over_time(lanternwall_state{state="serving"}[10m]) < 0.5
        labels: {severity: page}
        annotations:
          summary: "The server has been out of service for most of ten minutes."
          action: "Run lanternwall status, which says why."

      - alert: LanternwallRoundsStalled
        expr: |
          changes(lanternwall_next_round[5m]) == 0 and lanternwall_period_seconds <= 60
          or
          changes(lanternwall_next_round[3h]) == 0 unless lanternwall_period_seconds > 3600
          or
          changes(lanternwall_next_round[25h]) == 0 and lanternwall_next_round offset 25h
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "No round has come out here for five minutes or more."
          action: "Run lanternwall status and compare with the other operators. Rounds need five servers."

      - alert: LanternwallNoSpareServer
        expr: sum without (server) (lanternwall_peer_connected) <= 4
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "Two or more peers are unreachable."
          action: "One more failure stops the bulletin. Put off all maintenance and call their operators."

      - alert: LanternwallPeerDown
        expr: lanternwall_peer_connected == 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "Server {{ $labels.server }} is unreachable."
          action: "Tell its operator."

      - alert: LanternwallPeerLied
        expr: increase(lanternwall_lies_total[1h]) > 0
        labels: {severity: page}
        annotations:
          summary: "Server {{ $labels.server }} has lied ({{ $labels.about }})."
          action: "Keep your log, and ask the other operators whether they saw it too."

      - alert: LanternwallRoundsAborting
        expr: sum without (outcome) (increase(lanternwall_rounds_total{outcome=~"gave_up|stalled|roots_lost"}[15m])) > 5
        labels: {severity: ticket}
        annotations:
          summary: "Rounds keep aborting."
          action: "Given-up rounds mean that servers are too slow. Stalled ones mean that fewer than five could take uploads."

      - alert: LanternwallCrowdThin
        expr: lanternwall_participants < 1.2 * lanternwall_min_crowd
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The crowd is near or below the least that hides a source."
          action: "Find out whether clients are being blocked. Below the minimum nothing is published."

      - alert: LanternwallFinalizeSlow
        expr: rate(lanternwall_finalize_seconds_sum[10m]) / rate(lanternwall_finalize_seconds_count[10m]) > lanternwall_period_seconds / 3
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Rounds take over a third of a period to be co-signed."
          action: "Look at CPU, disk and bandwidth here, then ask the other operators."

      - alert: LanternwallFrontsFailing
        expr: avg_over_time(lanternwall_fronts_failing[2m]) > 0.5
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Too few of the server's fronts can take clients, or its own seats are full."
          action: "Run lanternwall status, which says why. Meanwhile the federation has one fault fewer to spare."

      - alert: LanternwallFrontDown
        expr: avg_over_time(lanternwall_front_condition{condition="ok"}[10m]) < 0.5
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Front {{ $labels.front }} has been out of service for most of ten minutes."
          action: "Run lanternwall status. Start the front, or remove it and take it out of your DNS or balancer."

      - alert: LanternwallFrontTwice
        expr: lanternwall_front_twice == 1
        labels: {severity: page}
        annotations:
          summary: "A second process has tried to link as front {{ $labels.front }}."
          action: "If you did not start it, the front's file is stolen: run lanternwall front remove."

      - alert: LanternwallSeatsShort
        expr: lanternwall_connections > 5 / 7 * lanternwall_seats
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The server would run out of seats if two others failed."
          action: "Add a front, or raise the limit on open files."
