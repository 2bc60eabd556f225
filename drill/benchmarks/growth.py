#!/usr/bin/env python3
"""Draws what a server costs as its crowd grows.

    drill/benchmarks/growth.py > docs/images/growth.svg
"""
import math

# Each point is: clients, seconds of CPU a round, GB of memory, MB taken in a round.
# They come from journal/measured-at-full-size.md and journal/many-machines.md. A range is drawn at its middle.
SERIES = [
    ("all on one machine", "#1f6fb2", "#1f6fb2",
     [(10_000, 4.3, 0.322, 23), (30_000, 6.6, 0.675, 55), (50_000, 16.4, 0.828, 94)]),
    ("many machines, steady", "#b8480f", "#b8480f",
     [(51_121, 23, 2.4, 106), (522_000, 96, 12.55, 985)]),
    ("many machines, crowd arriving", "#b8480f", "white",
     [(124_180, 153, 3.0, 439), (249_525, 246, 4.2, 863), (370_307, 276, 5.6, 1204), (488_445, 306, 7.5, 1555)]),
]
PANELS = [("CPU, seconds a round", 1), ("Memory, GB", 0.1), ("Traffic in, MB a round", 10)]  # each with its lowest value
FEWEST, MOST = 7_000, 700_000
TOP, WIDTH, HEIGHT, DECADES = 32, 205, 180, 3
DASHED = 'stroke="#777" stroke-dasharray="4 3"'


def text(x, y, words, anchor="middle"):
    print(f'<text x="{x:.0f}" y="{y:.0f}" text-anchor="{anchor}">{words}</text>')


def line(x1, y1, x2, y2, style='stroke="#ddd"'):
    print(f'<path d="M{x1:.1f} {y1:.1f}L{x2:.1f} {y2:.1f}" {style}/>')


def dot(x, y, stroke, fill):
    print(f'<circle cx="{x:.1f}" cy="{y:.1f}" r="3.5" stroke="{stroke}" stroke-width="1.5" fill="{fill}"/>')


def panel(left, column, title, lowest):
    def x(clients):
        return left + WIDTH * math.log(clients / FEWEST, MOST / FEWEST)

    def y(value):
        return TOP + HEIGHT * (1 - math.log10(value / lowest) / DECADES)

    text(left + WIDTH / 2, TOP - 14, title)
    for value in (lowest * 10**i for i in range(DECADES + 1)):
        line(left, y(value), left + WIDTH, y(value))
        text(left - 5, y(value) + 4, f"{value:,g}", "end")
    for clients in (10_000, 50_000, 500_000):
        line(x(clients), TOP, x(clients), TOP + HEIGHT)
        text(x(clients), TOP + HEIGHT + 16, f"{clients:,}")
    text(left + WIDTH / 2, TOP + HEIGHT + 33, "clients")
    first = SERIES[0][3][0]
    line(x(first[0]), y(first[column]), x(MOST), y(first[column] * MOST / first[0]), DASHED)
    for _, stroke, fill, points in SERIES:
        for point in points:
            dot(x(point[0]), y(point[column]), stroke, fill)


def main():
    print('<svg xmlns="http://www.w3.org/2000/svg" width="820" height="290" viewBox="0 0 820 290" font-family="sans-serif" font-size="12">')
    print('<rect width="820" height="290" fill="white"/>')
    for i, (title, lowest) in enumerate(PANELS):
        panel(50 + 270 * i, i + 1, title, lowest)
    for left, (name, stroke, fill, _) in zip((50, 200, 385), SERIES):
        dot(left, 270, stroke, fill)
        text(left + 9, 274, name, "start")
    line(610, 270, 630, 270, DASHED)
    text(636, 274, "in proportion to the crowd", "start")
    print("</svg>")


if __name__ == "__main__":
    main()
