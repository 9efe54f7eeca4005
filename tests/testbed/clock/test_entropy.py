"""In a steered run, the target's random generators get the same seeds each time."""

import os
import shutil
import subprocess
import sys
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
_JAVA = """
import java.util.*;
import java.util.concurrent.ThreadLocalRandom;

public class Draw {
    public static void main(String[] words) {
        long now = System.currentTimeMillis();
        System.out.println(new Random().nextLong() + " " + Math.random() + " "
            + new Random(now ^ words.hashCode()).nextLong() + " "
            + ThreadLocalRandom.current().nextLong() + " | " + UUID.randomUUID() + " | "
            + new Random(42).nextLong() + " " + new Random(1L << 60).nextLong() + " "
            + (new Random(now).nextLong() == new Random(now).nextLong()));
    }
}
"""
_GO = """
package main

import ("fmt"; "math/rand"; "time")

func from(seed int64) int64 { return rand.New(rand.NewSource(seed)).Int63() }

func main() {
    now := time.Now().UnixNano()
    rand.Seed(time.Now().UnixNano() + 1)
    fmt.Println(from(now), rand.Int63(), "|", now, "|", from(42), from(now) == from(now))
}
"""


@pytest.fixture(scope="module", params=["python", "java", "go"])
def command(request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory) -> list[str]:
    folder = tmp_path_factory.mktemp(request.param)
    if request.param == "python":
        return [sys.executable, "-S", "-c", _PYTHON]
    if not shutil.which(compiler := "go" if request.param == "go" else "javac"):
        pytest.skip(f"{compiler} is not installed")
    if compiler == "go":
        (folder / "draw.go").write_text(_GO)
        build = ["go", "build", "-ldflags=-s", "-o", "draw", "draw.go"]
        subprocess.run(build, cwd=folder, env={**os.environ, "GOCACHE": f"{folder}/c"}, check=True)
        return [str(folder / "draw")]
    (folder / "Draw.java").write_text(_JAVA)
    subprocess.run(["javac", folder / "Draw.java"], check=True)
    return ["java", "-XX:-UsePerfData", "-cp", str(folder), "Draw"]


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


def test_one_seed_gives_the_same_draws_on_either_clock_and_ids_that_still_differ(
    command: list[str],
) -> None:
    [(draws, ids, _)] = printed(command, 7)
    [(draws_again, ids_again, _)] = printed(command, 7, real_time=True)
    assert draws == draws_again
    assert all_differ(ids, ids_again)


def test_another_seed_process_or_life_draws_other_numbers(command: list[str]) -> None:
    runs = printed(command, 7, owners="aba") + printed(command, 8)
    assert all_differ(*(draws for draws, _, _ in runs))


def test_a_run_that_is_not_steered_draws_afresh(command: list[str]) -> None:
    assert all_differ(printed(command, None)[0][0], printed(command, None)[0][0])


def test_a_programs_own_seeds_give_what_they_always_do(command: list[str]) -> None:
    plain = subprocess.run(command, capture_output=True, text=True, check=True).stdout
    assert printed(command, 7)[0][2] == plain.split("|")[2].split()
