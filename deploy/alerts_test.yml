# Each alert stays quiet through what is normal, and then fires.
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="lanternwall",instance="a"}', values: 1x4 0x10}
    alert_rule_test:
      - {alertname: LanternwallDown, eval_time: 6m}
      - alertname: LanternwallDown
        eval_time: 8m
        exp_alerts:
          - exp_labels: {job: "lanternwall", instance: "a", severity: "page"}
            exp_annotations:
              summary: "The server does not answer."
              action: "Start it, or read its log. Meanwhile the federation has one fault fewer to spare."

  - interval: 1m
    input_series:
      - {series: 'lanternwall_state{job="lanternwall",instance="a",state="disk-failing"}', values: 0x4 1x10}
    alert_rule_test:
      - {alertname: LanternwallDiskFailing, eval_time: 5m}
      - alertname: LanternwallDiskFailing
        eval_time: 7m
        exp_alerts:
          - exp_labels: {job: "lanternwall", instance: "a", severity: "page", state: "disk-failing"}
            exp_annotations:
              summary: "The server cannot write to its disk."
              action: "Make room. It acknowledges nothing until then, and recovers by itself."

  - interval: 1m
    input_series:
      - {series: 'lanternwall_waiting{job="lanternwall",instance="a"}', values: 0 1 0 0 1x10}
    alert_rule_test:
      - {alertname: LanternwallWaiting, eval_time: 1m}
      - {alertname: LanternwallWaiting, eval_time: 4m}
      - alertname: LanternwallWaiting
        eval_time: 5m
        exp_alerts:
          - exp_labels: {job: "lanternwall", instance: "a", severity: "page"}
            exp_annotations:
              summary: "The server signs nothing until other servers come back, or you give the word."
              action: "Run lanternwall status, which names them, and call their operators. To go on without them, look up the newest round at a mirror, and run lanternwall resume with its number."

  - interval: 1m
    input_series:
      - {series: 'lanternwall_state{job="lanternwall",instance="a",state="serving"}', values: 1x9 0 0 1x9 0x10}
    alert_rule_test:
      - {alertname: LanternwallNotServing, eval_time: 15m}
      - alertname: LanternwallNotServing
        eval_time: 29m
        exp_alerts:
          - exp_labels: {job: "lanternwall", instance: "a", severity: "page", state: "serving"}
            exp_annotations:
              summary: "The server has been out of service for most of ten minutes."
              action: "Run lanternwall status, which says why."

  - interval: 1m
    input_series:
      - {series: 'lanternwall_next_round{job="lanternwall",instance="a"}', values: 0+2x10 20x10}
      - {series: 'lanternwall_period_seconds{job="lanternwall",instance="a"}', values: 30x21}
    alert_rule_test:
      - {alertname: LanternwallRoundsStalled, eval_time: 13m}
      - alertname: LanternwallRoundsStalled
        eval_time: 18m
        exp_alerts:
          - exp_labels: {job: "lanternwall", instance: "a", severity: "page"}
            exp_annotations:
              summary: "No round has come out here for five minutes or more."
              action: "Run lanternwall status and compare with the other operators. Rounds need five servers."

  - interval: 1m
    input_series:
      - {series: 'lanternwall_peer_connected{job="lanternwall",instance="a",server="2"}', values: 1x20}
      - {series: 'lanternwall_peer_connected{job="lanternwall",instance="a",server="3"}', values: 1x20}
      - {series: 'lanternwall_peer_connected{job="lanternwall",instance="a",server="4"}', values: 1x20}
      - {series: 'lanternwall_peer_connected{job="lanternwall",instance="a",server="5"}', values: 1x20}
      - {series: 'lanternwall_peer_connected{job="lanternwall",instance="a",server="6"}', values: 0x20}
      - {series: 'lanternwall_peer_connected{job="lanternwall",instance="a",server="7"}', values: 1x7 0x12}
    alert_rule_test:
      - {alertname: LanternwallNoSpareServer, eval_time: 7m}
      - alertname: LanternwallNoSpareServer
        eval_time: 14m
        exp_alerts:
          - exp_labels: {job: "lanternwall", instance: "a", severity: "page"}
            exp_annotations:
              summary: "Two or more peers are unreachable."
              action: "One more failure stops the bulletin. Put off all maintenance and call their operators."

  - interval: 1m
    input_series:
      - {series: 'lanternwall_peer_connected{job="lanternwall",instance="a",server="6"}', values: 0x20}
    alert_rule_test:
      - {alertname: LanternwallPeerDown, eval_time: 10m}
      - alertname: LanternwallPeerDown
        eval_time: 16m
        exp_alerts:
          - exp_labels: {job: "lanternwall", instance: "a", severity: "ticket", server: "6"}
            exp_annotations:
              summary: "Server 6 is unreachable."
              action: "Tell its operator."

  - interval: 1m
    input_series:
      - {series: 'lanternwall_lies_total{job="lanternwall",instance="a",server="6",about="share"}', values: 0x4 1x10}
    alert_rule_test:
      - {alertname: LanternwallPeerLied, eval_time: 4m}
      - alertname: LanternwallPeerLied
        eval_time: 6m
        exp_alerts:
          - exp_labels: {job: "lanternwall", instance: "a", severity: "page", server: "6", about: "share"}
            exp_annotations:
              summary: "Server 6 has lied (share)."
              action: "Keep your log, and ask the other operators whether they saw it too."

  - interval: 1m
    input_series:
      - {series: 'lanternwall_rounds_total{job="lanternwall",instance="a",outcome="gave_up"}', values: 0 0 3x17 3+2x10}
      - {series: 'lanternwall_rounds_total{job="lanternwall",instance="a",outcome="published"}', values: 0+2x30}
    alert_rule_test:
      - {alertname: LanternwallRoundsAborting, eval_time: 15m}
      - alertname: LanternwallRoundsAborting
        eval_time: 25m
        exp_alerts:
          - exp_labels: {job: "lanternwall", instance: "a", severity: "ticket"}
            exp_annotations:
              summary: "Rounds keep aborting."
              action: "Given-up rounds mean that servers are too slow. Stalled ones mean that fewer than five could take uploads."

  - interval: 1m
    input_series:
      - {series: 'lanternwall_participants{job="lanternwall",instance="a"}', values: 5000x4 1100x20}
      - {series: 'lanternwall_min_crowd{job="lanternwall",instance="a"}', values: 1000x25}
    alert_rule_test:
      - {alertname: LanternwallCrowdThin, eval_time: 10m}
      - alertname: LanternwallCrowdThin
        eval_time: 16m
        exp_alerts:
          - exp_labels: {job: "lanternwall", instance: "a", severity: "ticket"}
            exp_annotations:
              summary: "The crowd is near or below the least that hides a source."
              action: "Find out whether clients are being blocked. Below the minimum nothing is published."

  - interval: 1m
    input_series:
      - {series: 'lanternwall_finalize_seconds_sum{job="lanternwall",instance="a"}', values: 0+4x20 80+40x30}
      - {series: 'lanternwall_finalize_seconds_count{job="lanternwall",instance="a"}', values: 0+2x51}
      - {series: 'lanternwall_period_seconds{job="lanternwall",instance="a"}', values: 30x51}
    alert_rule_test:
      - {alertname: LanternwallFinalizeSlow, eval_time: 20m}
      - alertname: LanternwallFinalizeSlow
        eval_time: 45m
        exp_alerts:
          - exp_labels: {job: "lanternwall", instance: "a", severity: "ticket"}
            exp_annotations:
              summary: "Rounds take over a third of a period to be co-signed."
              action: "Look at CPU, disk and bandwidth here, then ask the other operators."

  - interval: 1m
    input_series:
      - {series: 'lanternwall_fronts_failing{job="lanternwall",instance="a"}', values: 0 1 0 0 0 1x10}
    alert_rule_test:
      - {alertname: LanternwallFrontsFailing, eval_time: 3m}
      - alertname: LanternwallFrontsFailing
        eval_time: 9m
        exp_alerts:
          - exp_labels: {job: "lanternwall", instance: "a", severity: "page"}
            exp_annotations:
              summary: "Too few of the server's fronts can take clients, or its own seats are full."
              action: "Run lanternwall status, which says why. Meanwhile the federation has one fault fewer to spare."

  - interval: 1m
    input_series:
      - {series: 'lanternwall_front_condition{job="lanternwall",instance="a",front="east",condition="ok"}', values: 0 0 1x9 0 0 1x9 0x30}
    alert_rule_test:
      - {alertname: LanternwallFrontDown, eval_time: 22m}
      - alertname: LanternwallFrontDown
        eval_time: 45m
        exp_alerts:
          - exp_labels: {job: "lanternwall", instance: "a", severity: "ticket", front: "east", condition: "ok"}
            exp_annotations:
              summary: "Front east has been out of service for most of ten minutes."
              action: "Run lanternwall status. Start the front, or remove it and take it out of your DNS or balancer."

  - interval: 1m
    input_series:
      - {series: 'lanternwall_front_twice{job="lanternwall",instance="a",front="east"}', values: 0x4 1x9}
    alert_rule_test:
      - {alertname: LanternwallFrontTwice, eval_time: 4m}
      - alertname: LanternwallFrontTwice
        eval_time: 6m
        exp_alerts:
          - exp_labels: {job: "lanternwall", instance: "a", severity: "page", front: "east"}
            exp_annotations:
              summary: "A second process has tried to link as front east."
              action: "If you did not start it, the front's file is stolen: run lanternwall front remove."

  - interval: 1m
    input_series:
      - {series: 'lanternwall_connections{job="lanternwall",instance="a"}', values: 700x14 720x14}
      - {series: 'lanternwall_seats{job="lanternwall",instance="a"}', values: 1000x29}
    alert_rule_test:
      - {alertname: LanternwallSeatsShort, eval_time: 14m}
      - alertname: LanternwallSeatsShort
        eval_time: 27m
        exp_alerts:
          - exp_labels: {job: "lanternwall", instance: "a", severity: "ticket"}
            exp_annotations:
              summary: "The server would run out of seats if two others failed."
              action: "Add a front, or raise the limit on open files."
