"""Puts the native parts into the wheel ready-built. All else is in pyproject.toml."""

import subprocess
from contextlib import suppress
from pathlib import Path

from setuptools import setup
from setuptools.command.bdist_wheel import bdist_wheel
from setuptools.command.build_py import build_py

CLOCK = Path("src/winnow/testbed/clock")


class BuildWithTimekeeper(build_py):
    def run(self) -> None:
        with suppress(OSError):  # without it, Winnow runs in real time and says why
            for native in Path("src").glob("**/native"):
                subprocess.run(["make", "--silent", "-C", native], check=False)
        super().run()


class PlatformWheel(bdist_wheel):
    """The timekeeper is a program of its own, so the wheel suits any version of Python."""

    def get_tag(self) -> tuple[str, str, str]:
        return "py3", "none", "linux_x86_64" if (CLOCK / "timekeeper").exists() else "any"


setup(cmdclass={"build_py": BuildWithTimekeeper, "bdist_wheel": PlatformWheel})
