"""Steering gives Python the same random numbers each time, and changes no chosen seed."""

import os
import shutil
import subprocess
import sys
import time
from collections.abc import Sequence
from contextlib import closing
from pathlib import Path

import pytest

from tests.testbed.clock.bench import Bench
from winnow.testbed.clock.skipping import SkippingClock
from winnow.testbed.processes.process import Process

# Each program prints what its generators draw, then what must differ in every run, and then what
# must be just as it is without Winnow.
_PYTHON = """
import random, uuid
print(random.random(), random.Random().random(), "|", uuid.uuid4(), "|", random.Random(42).random())
"""
PYTHON = [sys.executable, "-S", "-c", _PYTHON]
# These seed a generator with a time that they are given.
_JAVA = """
public class Draw {
    public static void main(String[] words) {
        System.out.println(new java.util.Random(Long.parseLong(words[0]) / 1000000).nextLong());
    }
}
"""
_GO = """
package main

import ("fmt"; "math/rand"; "os"; "strconv")

func main() {
    time, _ := strconv.ParseInt(os.Args[1], 10, 64)
    fmt.Println(rand.New(rand.NewSource(time)).Int63())
}
"""


@pytest.fixture(scope="module", params=["java", "go"])
def command(request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory) -> list[str]:
    folder = tmp_path_factory.mktemp(request.param)
    if not shutil.which(compiler := "go" if request.param == "go" else "javac"):
        pytest.skip(f"{compiler} is not installed")
    if compiler == "go":
        (folder / "draw.go").write_text(_GO)
        build = ["go", "build", "-ldflags=-s", "-o", "draw", "draw.go"]
        subprocess.run(build, cwd=folder, env={**os.environ, "GOCACHE": f"{folder}/c"}, check=True)
        return [str(folder / "draw")]
    (folder / "Draw.java").write_text(_JAVA)
    subprocess.run(["javac", folder / "Draw.java"], check=True)
    subprocess.run(["jar", "cf", "draw.jar", "Draw.class"], cwd=folder, check=True)
    archiving = f"-XX:ArchiveClassesAtExit={folder}/classes.jsa"  # which no agent may be beside
    return [
        "java",
        "-XX:-UsePerfData",
        "-Xlog:disable",
        archiving,
        "-cp",
        f"{folder}/draw.jar",
        "Draw",
    ]


def printed(
    command: Sequence[str], seed: int | None, owners: Sequence[str] = "a", real_time: bool = False
) -> list[list[list[str]]]:
    """Runs the command once as each owner. Gives the words of each part of what it prints."""
    with closing(Bench()) as bench:
        bench.clock.close()
        bench.clock = SkippingClock(bench.poller, seed)
        bench.clock.start(real_time=real_time, sets_speeds=True)
        place = os.environ, Path(), bench.poller, bench.clock
        lines = [
            bench.finish(Process(command, *place, owner=each, flushes_lines=True, is_targets=True))
            for each in owners
        ]
    return [[part.split() for part in line.split("|")] for line in lines]


def all_differ(*draws: list[str]) -> bool:
    return all(len(set(alike)) == len(draws) for alike in zip(*draws, strict=True))


def test_one_seed_gives_the_same_draws_on_either_clock_and_ids_that_still_differ() -> None:
    [(draws, ids, _)] = printed(PYTHON, 7)
    [(draws_again, ids_again, _)] = printed(PYTHON, 7, real_time=True)
    assert draws == draws_again
    assert all_differ(ids, ids_again)


def test_another_seed_process_or_life_draws_other_numbers() -> None:
    runs = printed(PYTHON, 7, owners="aba") + printed(PYTHON, 8)
    assert all_differ(*(draws for draws, _, _ in runs))


def test_a_run_that_is_not_steered_draws_afresh() -> None:
    assert all_differ(printed(PYTHON, None)[0][0], printed(PYTHON, None)[0][0])


def test_a_python_programs_own_seed_gives_what_it_always_does() -> None:
    plain = subprocess.run(PYTHON, capture_output=True, text=True, check=True).stdout
    assert printed(PYTHON, 7)[0][2] == plain.split("|")[2].split()


def test_a_time_that_is_used_as_a_seed_gives_what_it_does_outside_winnow(
    command: list[str],
) -> None:
    command = [*command, str(time.time_ns())]
    plain = subprocess.run(command, capture_output=True, text=True, check=True).stdout
    assert printed(command, 7) == [[plain.split()]]
