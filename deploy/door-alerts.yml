# Alerts for a newsroom's door. Scrape its metrics as the job lanternwall-door.
groups:
  - name: lanternwall-door
    rules:
      - alert: LanternwallDoorDown
        expr: up{job="lanternwall-door"} == 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "The door does not answer, so members cannot open the page."
          action: "Read its log: journalctl -u lanternwall-door"

      - alert: LanternwallDoorStockLow
        expr: lanternwall_door_stock <= 3 * max_over_time(lanternwall_door_given_today[7d])
        labels: {severity: ticket}
        annotations:
          summary: "The stock would last three busy days at most."
          action: "Add one with lanternwall newsroom stock. Ask the operators for more quota if need be."

      - alert: LanternwallDoorNearLimit
        expr: lanternwall_door_given_today >= 0.8 * lanternwall_door_daily_limit
        labels: {severity: ticket}
        annotations:
          summary: "Four fifths of today's invitations are gone."
          action: "Raise --daily-limit only if an article explains it. Otherwise someone may be making fake members."

      - alert: LanternwallDoorFaulty
        expr: increase(lanternwall_door_refusals_total{reason="fault"}[1h]) > 0 or lanternwall_door_certificate_failing == 1
        labels: {severity: ticket}
        annotations:
          summary: "The door cannot write to its disk, or cannot get a certificate."
          action: "Read its log: journalctl -u lanternwall-door"
