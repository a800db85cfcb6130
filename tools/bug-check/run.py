#!/usr/bin/env python3
"""Runs the scripts of the open bugs against the checkout in the current directory, as expected failures.

Exits with 0 only if every selected script of expected_failures.tsv shows the symptom that is listed there. See README.md.
"""
import argparse
import concurrent.futures
import dataclasses
import os
import pathlib
import re
import subprocess
import sys
import tempfile

SCRIPT_DIRECTORY = pathlib.Path(__file__).resolve().parent
SCRIPT_TIMEOUT_S = 300
# A script aims a fault at real processes, and can miss the moment.
MAX_ATTEMPT_COUNT = 4
HELD_EXIT_CODE, BUG_EXIT_CODE = 0, 1
# The PID namespace ends every process that a script leaves behind.
NAMESPACE_COMMAND = ["unshare", "--net", "--pid", "--fork", "--mount-proc", "--kill-child", "sh", "-c", 'ip link set lo up && "$@"; exit $?', "sh"]


@dataclasses.dataclass(frozen=True)
class ExpectedFailure:
    bug_id: str
    script: str
    symptom_pattern: str
    # The commit of an earlier release whose binary the script needs.
    release: str = ""


def read_expected_failures(bug_ids: list[str]) -> list[ExpectedFailure]:
    failures = [ExpectedFailure(*line.split("\t")) for line in (SCRIPT_DIRECTORY / "expected_failures.tsv").read_text().splitlines()]
    if unknown_ids := set(bug_ids) - {failure.bug_id for failure in failures}:
        sys.exit(f"expected_failures.tsv has no bug with the IDs {sorted(unknown_ids)}")
    return [failure for failure in failures if not bug_ids or failure.bug_id in bug_ids]


def build_release(release: str, output_directory: str) -> str | None:
    """Returns the path of the binary, or None if the checkout's history lacks the commit."""
    if subprocess.run(["git", "cat-file", "-e", f"{release}^{{commit}}"], stderr=subprocess.DEVNULL).returncode != 0:
        return None
    source_directory = pathlib.Path(output_directory, release)
    source_directory.mkdir()
    subprocess.run(["tar", "-x", "-C", source_directory], input=subprocess.check_output(["git", "archive", release]), check=True)
    subprocess.run(["go", "build", "-o", "kernwick-released", "./cmd/kernwick"], cwd=source_directory, check=True)
    return str(source_directory / "kernwick-released")


def check_script(failure: ExpectedFailure, is_control: bool, environment: dict[str, str]) -> bool:
    """Prints the verdict, and returns whether it is the expected one."""
    command = [*NAMESPACE_COMMAND, "timeout", "--kill-after=5", str(SCRIPT_TIMEOUT_S), sys.executable, str(SCRIPT_DIRECTORY / failure.script)]
    for attempt in range(1, MAX_ATTEMPT_COUNT + 1):
        result = subprocess.run(command + ["--control"] * is_control, env=environment, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE,
                                stderr=subprocess.STDOUT, text=True, errors="replace")
        last_line = result.stdout.strip().rpartition("\n")[2]
        # An uncaught exception also exits with 1.
        has_symptom = result.returncode == BUG_EXIT_CODE and "Traceback" not in result.stdout and re.search(failure.symptom_pattern, last_line)
        if result.returncode == HELD_EXIT_CODE if is_control else has_symptom:
            print(f"{'ok' if is_control else 'expected failure'}: {failure.bug_id}, attempt {attempt}: {last_line[:200]}", flush=True)
            if list_path := os.environ.get("KERNWICK_TEST_EXPECTED_FAILURE_FILE"):
                with open(list_path, "a") as list_file:
                    print(failure.bug_id, failure.script, file=list_file)
            return True
    cause = "the bug did not show; if it is fixed, delete its script and its entries" if result.returncode == HELD_EXIT_CODE else "unexpected result"
    print(f"FAIL: {failure.bug_id}, {failure.script}, exit code {result.returncode}: {cause}\n{result.stdout[-3000:]}", flush=True)
    return False


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("bug_ids", nargs="*", metavar="ID")
    parser.add_argument("--control", action="store_true", help="omit each script's trigger, and expect that the promise holds")
    parser.add_argument("--jobs", type=int, default=max(1, len(os.sched_getaffinity(0)) // 4))
    arguments = parser.parse_args()
    failures = read_expected_failures(arguments.bug_ids)
    with tempfile.TemporaryDirectory() as output_directory:
        binary = f"{output_directory}/kernwick"
        subprocess.run(["go", "build", "-o", binary, "./cmd/kernwick"], check=True)
        environment = {**os.environ, "KERNWICK_BINARY": binary, "PYTHONDONTWRITEBYTECODE": "1"}
        for release in sorted({failure.release for failure in failures if failure.release}):
            if released_binary := build_release(release, output_directory):
                environment[f"KERNWICK_BINARY_{release}"] = released_binary
            else:
                print(f"skipping the scripts that need {release}, which this checkout's history lacks", file=sys.stderr)
                failures = [failure for failure in failures if failure.release != release]
        with concurrent.futures.ThreadPoolExecutor(arguments.jobs) as pool:
            verdicts = list(pool.map(lambda failure: check_script(failure, arguments.control, environment), failures))
    sys.exit(0 if all(verdicts) else 1)


if __name__ == "__main__":
    main()
