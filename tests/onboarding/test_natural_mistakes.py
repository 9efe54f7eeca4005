"""Mistakes that were made in writing a first target file, and what `winnow check` says of each."""

import subprocess
import sys
from pathlib import Path

import pytest

_IMPORTS_A_NEIGHBOUR = 'command = ["{python}", "{here}/main.py", "{openflow_port}"]\n'

_CLIENT = """\
import sys, time, urllib.request
while True:
    urllib.request.urlopen(f"http://{sys.argv[1]}/").read()
    time.sleep(0.5)
"""
_WEB = """\
[openflow]
own_switches = true

[[process]]
name = "server"
command = ["{python}", "-m", "http.server", "--bind", "127.0.0.1", "{web_port}"]
ports = { web = "FRAMING" }
ready = { port = "web" }

[[process]]
name = "client"
needs = ["server"]
command = ["{python}", "{here}/client.py", "{web_address}"]

[check]
invariants = ["crash"]
"""


def _check(folder: Path, target: str, monkeypatch: pytest.MonkeyPatch) -> str:
    """All that it prints, on one line."""
    monkeypatch.setenv("WINNOW_INSTALLS", str(folder / "installs"))
    (folder / "target.toml").write_text(target)
    (folder / "main.py").write_text("import routing\n")
    (folder / "client.py").write_text(_CLIENT)
    command = [sys.executable, "-m", "winnow", "check", str(folder)]
    done = subprocess.run(command, capture_output=True, text=True, check=False)
    return " ".join((done.stdout + done.stderr).split())


def test_a_module_that_was_left_out_of_files_is_named(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    (tmp_path / "routing.py").touch()
    said = _check(tmp_path, _IMPORTS_A_NEIGHBOUR, monkeypatch)
    assert "No module named 'routing'" in said
    assert "routing.py is not among `files`" in said
    assert said.count("Hint:") == 1


def test_an_install_that_nothing_uses_is_pointed_out(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    target = _IMPORTS_A_NEIGHBOUR + 'install = ["touch", "{installed}/routing.py"]\n'
    said = _check(tmp_path, target, monkeypatch)
    assert 'set PYTHONPATH = "{installed}"' in said
    assert said.count("Hint:") == 1


def test_a_fixed_openflow_port_is_pointed_out(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    said = _check(tmp_path, _IMPORTS_A_NEIGHBOUR.replace("{openflow_port}", "6653"), monkeypatch)
    assert "No command is given {openflow_port}" in said


@pytest.mark.parametrize(
    ("placeholder", "remedy"),
    [("{store_address}", 'list "store" under the `ports`'), ("{cluster}", "under [lists]")],
)
def test_an_unknown_placeholder_comes_with_the_way_to_define_it(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, placeholder: str, remedy: str
) -> None:
    assert remedy in _check(tmp_path, f'command = ["true", "{placeholder}"]\n', monkeypatch)


def test_a_framing_that_does_not_fit_is_not_called_ok_and_another_is_suggested(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    said = _check(tmp_path, _WEB.replace("FRAMING", "http2"), monkeypatch)
    assert 'which are not "http2"' in said
    assert 'framing = "http1"' in said
    assert 'as "http1"' in _check(tmp_path, _WEB.replace("FRAMING", "http1"), monkeypatch)
