#!/usr/bin/env python3
"""Checks Kernwick's promises from outside, through its public interface. See README.md."""

import argparse
import contextlib
import json
import sys
from pathlib import Path

import storage
from bad_input import check_bad_input
from checker import check_record, print_verdict
from corruptions import check_corruptions
from ledger_leaders import print_leaders
from recorder import record_history


def read_cluster(path):
    return json.loads(Path(path).read_text()) | {"fleet_directory": Path(path).resolve().with_name("fleet")}


def run_record(options):
    with contextlib.closing(storage.HistoryWriter(options.output)) as history:
        record_history(options.cluster, history, options)
    return True


def run_collect(options):
    print(f"collected the logs of {storage.write_summary(options.cluster, options.output)} nodes")
    return True


def run_check(options):
    events, logs = storage.read_history(options.history), storage.read_summaries(options.summaries)
    record = check_record(events, logs, options.lost_machine)
    print_verdict(record)
    if options.self_test and not check_corruptions(events, logs, options.lost_machine, record):
        return False
    return not record.violations


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)

    def add_command(name, function, description, has_cluster=True):
        command = commands.add_parser(name, help=description)
        command.set_defaults(function=function)
        if has_cluster:
            command.add_argument("cluster", type=read_cluster, help="path of cluster.json")
        return command

    record = add_command("record", run_record, "drive load through all gateways and write a history")
    record.add_argument("--output", required=True)
    record.add_argument("--duration", type=float, default=60, help="seconds of load; SIGTERM ends it early (default 60)")
    record.add_argument("--rate", type=float, default=120,
                        help="small messages per second to the devices of the first site (default 120)")
    record.add_argument("--drain", type=float, default=45, help="seconds to wait for pending targets (default 45)")
    record.add_argument("--local-faults", nargs="?", const="tolerated", choices=["tolerated", "overlapping", "restarts"],
                        help="fail local nodes; overlapping also takes quorums away, and restarts only wipes robots "
                             "(default tolerated)")
    leaders = add_command("leaders", lambda options: print_leaders(options.cluster, options.timeout),
                          "wait until every voter is current, and print each ledger's leader and its machine")
    leaders.add_argument("--timeout", type=float, default=30, help="seconds (default 30)")
    collect = add_command("collect", run_collect, "summarize this machine's application logs")
    collect.add_argument("--output", required=True)
    check = add_command("check", run_check, "check a history and summaries against the promises", has_cluster=False)
    check.add_argument("history")
    check.add_argument("summaries", nargs="+")
    check.add_argument("--lost-machine", type=int, action="append", default=[], metavar="INDEX",
                       help="a machine whose disk was destroyed or replaced; its summary may be absent")
    check.add_argument("--self-test", action="store_true", help="also check that corrupted copies are rejected")
    add_command("bad-input", lambda options: check_bad_input(options.cluster), "check status codes and exit codes")
    return parser.parse_args()


if __name__ == "__main__":
    arguments = parse_arguments()
    sys.exit(0 if arguments.function(arguments) else 1)
