#!/usr/bin/env python3
"""Add surges of notes, or rotating duties, to a scenario directory with uncompressed tables."""

import argparse
import csv
import random
import tomllib
from collections import defaultdict
from pathlib import Path

DAY_S = 86_400
SURGE_COUNT = 2
SURGE_DURATION_S = 2 * DAY_S
SURGE_VILLAGE_SHARE = 0.4
SURGE_FACTOR = 10

# A surge ends this long before the run, so that its urgent notes are scored.
SCORING_MARGIN_S = 3 * DAY_S


def read_rows(path):
    with path.open(newline="") as file:
        return list(csv.DictReader(file))


def write_rows(path, rows):
    with path.open("w", newline="") as file:
        writer = csv.DictWriter(file, rows[0].keys(), lineterminator="\n")
        writer.writeheader()
        writer.writerows(rows)


def add_surges(directory, devices, generator):
    """Multiply the notes of random villages by SURGE_FACTOR in SURGE_COUNT random intervals."""
    settings = tomllib.loads((directory / "scenario.toml").read_text())
    village_by_device = {device["device_id"]: device["village"] for device in devices}
    villages = sorted({device["village"] for device in devices if device["role"] == "worker"})
    notes = read_rows(directory / "notes.csv")
    added_notes = []
    for _ in range(SURGE_COUNT):
        last_start_s = settings["duration_s"] - SCORING_MARGIN_S - SURGE_DURATION_S
        start_s = generator.uniform(settings["warmup_s"], last_start_s)
        surge_villages = generator.sample(villages, round(SURGE_VILLAGE_SHARE * len(villages)))
        surge_notes = [
            note
            for note in notes
            if 0 <= float(note["time_s"]) - start_s < SURGE_DURATION_S
            and village_by_device[note["sender"]] in surge_villages
        ]
        for note in surge_notes * (SURGE_FACTOR - 1):
            added_notes.append(note | {"time_s": generator.choice(surge_notes)["time_s"]})
    write_rows(directory / "notes.csv", notes + added_notes)


def rotate_duties(directory, devices, generator, period_s):
    """Permute the contacts of each village's workers and couriers once in each period_s."""
    ids_by_village = defaultdict(list)
    for device in devices:
        if device["role"] in ("worker", "courier"):
            ids_by_village[device["village"]].append(device["device_id"])
    permutations = defaultdict(
        lambda: {
            source_id: target_id
            for ids in ids_by_village.values()
            for source_id, target_id in zip(ids, generator.sample(ids, len(ids)))
        }
    )
    for name, columns in (("contacts", ("device_a", "device_b")), ("gatherings", ("device_id",))):
        rows = read_rows(directory / f"{name}.csv")
        for row in rows:
            permutation = permutations[float(row["start_s"]) // period_s]
            for column in columns:
                row[column] = permutation.get(row[column], row[column])
        if rows:
            write_rows(directory / f"{name}.csv", rows)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--surges", action="store_true", help=add_surges.__doc__)
    parser.add_argument("--rotation-days", type=float, help="the period of the rotating duties")
    arguments = parser.parse_args()
    devices = read_rows(arguments.scenario / "devices.csv")
    generator = random.Random(arguments.seed)
    if arguments.surges:
        add_surges(arguments.scenario, devices, generator)
    if arguments.rotation_days:
        rotate_duties(arguments.scenario, devices, generator, arguments.rotation_days * DAY_S)


if __name__ == "__main__":
    main()
