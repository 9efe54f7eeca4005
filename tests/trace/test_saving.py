"""An output appears whole and synced, and never in place of an input or a special file."""

import os
import socket
import stat
from pathlib import Path

import pytest

from winnow.trace.saving import CannotSaveError, note_input, protecting_inputs, save, saving


def test_a_file_is_synced_before_it_gets_its_name_and_its_folder_afterwards(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    out, synced = tmp_path / "out", []

    def note_sync(descriptor: int) -> None:
        synced.append((stat.S_ISDIR(os.fstat(descriptor).st_mode), out.exists()))

    monkeypatch.setattr(os, "fsync", note_sync)
    save(out, b"new")
    assert synced == [(False, False), (True, True)]


def test_an_error_while_writing_leaves_the_old_content_and_no_draft(tmp_path: Path) -> None:
    out = tmp_path / "out"
    out.write_bytes(b"old")

    def write_half() -> None:
        with saving(out) as stream:
            stream.write(b"ne")
            raise KeyboardInterrupt

    with pytest.raises(KeyboardInterrupt):
        write_half()
    assert (list(tmp_path.iterdir()), out.read_bytes()) == ([out], b"old")


def test_an_input_is_refused_under_each_of_its_names(tmp_path: Path) -> None:
    given, soft, hard = (tmp_path / name for name in ("given", "soft", "hard"))
    given.write_bytes(b"old")
    soft.symlink_to(given)
    hard.hardlink_to(given)
    with protecting_inputs():
        note_input(given)
        for name in (given, soft, hard):
            with pytest.raises(CannotSaveError, match="is an input"):
                save(name, b"new")
    assert given.read_bytes() == b"old"


def test_a_command_may_read_its_own_output_and_write_it_again(tmp_path: Path) -> None:
    with protecting_inputs():
        save(tmp_path / "out", b"first")
        note_input(tmp_path / "out")
        save(tmp_path / "out", b"second")
    assert (tmp_path / "out").read_bytes() == b"second"


def test_a_link_stays_a_link_and_a_private_file_stays_private(tmp_path: Path) -> None:
    file, link = tmp_path / "file", tmp_path / "link"
    file.touch(0o600)
    link.symlink_to(file)
    save(link, b"new")
    assert link.is_symlink()
    assert (file.read_bytes(), stat.S_IMODE(file.stat().st_mode)) == (b"new", 0o600)


def test_a_pipe_is_written_to_and_other_special_files_are_refused(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.chdir(tmp_path)  # the path of a socket must be short
    os.mkfifo("pipe")
    with os.fdopen(os.open("pipe", os.O_RDONLY | os.O_NONBLOCK), "rb") as reader:
        save(Path("pipe"), b"new")
        assert reader.read() == b"new"
    with socket.socket(socket.AF_UNIX) as listener:
        listener.bind("socket")
    for special in (Path("socket"), tmp_path):
        with pytest.raises(CannotSaveError, match="not a plain file"):
            save(special, b"new")
    assert Path("pipe").is_fifo()
    assert Path("socket").is_socket()


def test_the_longest_name_is_written_and_a_longer_one_is_refused_in_words(tmp_path: Path) -> None:
    save(tmp_path / ("n" * 255), b"new")
    with pytest.raises(CannotSaveError, match="too long"):
        save(tmp_path / ("n" * 256), b"new")


@pytest.mark.parametrize("names", [("x" * 60 + "-1", "x" * 60 + "-2"), ("same", "same")])
def test_two_writers_of_one_process_id_share_no_draft(
    tmp_path: Path, names: tuple[str, str]
) -> None:
    first, second = (tmp_path / name for name in names)
    with saving(second) as slower:
        slower.write(b"second")
        save(first, b"first")
        assert first.read_bytes() == b"first"
    assert second.read_bytes() == b"second"
