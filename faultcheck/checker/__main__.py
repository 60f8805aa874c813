"""Checks the record of a finished run. The exit status is 1 if it breaks a rule."""

import argparse
import json
import sys

from . import RULES, collect_violations
from .record import Record
from .statistics import compute_statistics


def main():
    parser = argparse.ArgumentParser(prog="faultcheck.checker", description=__doc__)
    parser.add_argument("record_file", type=argparse.FileType())
    events = [json.loads(line) for line in parser.parse_args().record_file]
    if not events or events[-1]["type"] != "finish":
        parser.error("record_file is from a run that did not finish")
    record = Record(events)
    print(json.dumps(compute_statistics(record), sort_keys=True))
    violations = collect_violations(record)
    for rule_name, cases in violations.items():
        for evidence in cases:
            print(f"{rule_name}: {evidence}")
    print(f"{len(violations)} of {len(RULES)} rules are broken.")
    return 1 if violations else 0


sys.exit(main())
