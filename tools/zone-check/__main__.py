"""Checks Kernwick's promises about zones on real processes. See README.md."""

import argparse
import collections
import json
import os
import signal
import sys
from pathlib import Path

import message_rules
import zone_rules
from corruptions import CORRUPTIONS
from faults import SITE_FAULTS
from fleet import GATEWAY_COUNT
from history import History
from record import Recorder, read_events
from workload import run_workload

RULES = {rule.__name__.removeprefix("check_"): rule for rule in zone_rules.RULES + message_rules.RULES}


def check_record(path):
    history, is_passed = History(read_events(path)), True
    print("faults:", dict(collections.Counter(fault["name"] for fault in history.events["fault"])))
    print(f"{len(history.events['fault'])} faults, {len(history.events['close'])} closures, "
          f"{len(history.clear_answers)} clear answers, {len(history.accepted)} messages")
    for name, rule in RULES.items():
        cases = list(rule(history))
        violations = [evidence for is_kept, evidence in cases if not is_kept]
        print(f"{name:34}{len(cases):8} cases{len(violations):6} violations")
        for evidence in violations[:2]:
            print("   ", json.dumps(evidence))
        is_passed &= not violations
    return is_passed


def check_corrupted_records(path):
    is_passed = True
    for name, rule in RULES.items():
        events = read_events(path)
        cases = list(rule(History(events)))
        kept_cases, verdict = [evidence for is_kept, evidence in cases if is_kept], "NO CASE"
        if kept_cases:
            CORRUPTIONS[name](events, kept_cases[0])
            events.sort(key=lambda event: event["time"])
            violation_count = sum(not is_kept for is_kept, _ in rule(History(events)))
            verdict = "detected" if violation_count > len(cases) - len(kept_cases) else "NOT DETECTED"
        print(f"{name:34}{verdict}")
        is_passed &= verdict == "detected"
    return is_passed


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    run = commands.add_parser("run", help="run a fleet in a new output_directory, and check its record")
    check = commands.add_parser("check", help="check the record of an earlier run")
    corrupt = commands.add_parser("corrupt", help="show that each rule fails on a corrupted copy of a record")
    for command in (run, check, corrupt):
        command.add_argument("output_directory", type=lambda text: Path(text).resolve())
    run.add_argument("--binary", type=os.path.abspath, required=True)
    classes = run.add_mutually_exclusive_group()
    classes.add_argument("--released-binary", type=os.path.abspath, help="adds two robots that run this binary")
    classes.add_argument("--state-only", action="store_true", help="omits the robots without zone_state")
    run.add_argument("--local-gateway-count", type=int, choices=range(1, GATEWAY_COUNT + 1), default=GATEWAY_COUNT,
                     help="the other gateways belong to a second site")
    run.add_argument("--seed", type=int, default=1)
    run.add_argument("--duration", type=float, default=240, help="seconds of faults, without the holds after recoveries (default: 240)")
    run.add_argument("--site-faults", nargs="+", choices=SITE_FAULTS, default=SITE_FAULTS)
    return parser.parse_args()


def main():
    options = parse_arguments()
    path = options.output_directory / "record.jsonl"
    if options.command == "run":
        signal.signal(signal.SIGTERM, signal.default_int_handler)
        options.output_directory.mkdir(parents=True)
        run_workload(options, Recorder(path))
    return 0 if (check_corrupted_records if options.command == "corrupt" else check_record)(path) else 1


if __name__ == "__main__":
    sys.exit(main())
