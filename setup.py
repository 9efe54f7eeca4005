"""Puts the built native parts and the targets into the wheel. All else is in pyproject.toml."""

import shutil
import subprocess
from contextlib import suppress
from pathlib import Path

from setuptools import setup
from setuptools.command.bdist_wheel import bdist_wheel
from setuptools.command.build_py import build_py

CLOCK = Path("src/winnow/testbed/clock")
# Tern is held back, to measure Winnow on a controller that it was never tuned on.
NOT_SHIPPED = shutil.ignore_patterns("tern", "__pycache__", ".*", "dist")


class BuildWithTimekeeper(build_py):
    def run(self) -> None:
        with suppress(OSError):  # without it, Winnow runs in real time and says why
            for native in Path("src").glob("**/native"):
                subprocess.run(["make", "--silent", "-C", native], check=False)
        super().run()
        if not self.editable_mode:
            shutil.rmtree(examples := Path(self.build_lib, "winnow/examples"), ignore_errors=True)
            shutil.copytree("targets", examples, ignore=NOT_SHIPPED)


class PlatformWheel(bdist_wheel):
    """The timekeeper is a program of its own, so the wheel suits any version of Python."""

    def get_tag(self) -> tuple[str, str, str]:
        return "py3", "none", "linux_x86_64" if (CLOCK / "timekeeper").exists() else "any"


setup(cmdclass={"build_py": BuildWithTimekeeper, "bdist_wheel": PlatformWheel})
