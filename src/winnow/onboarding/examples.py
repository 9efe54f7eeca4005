"""The targets that come with Winnow. setup.py puts the repository's `targets/` into the wheel."""

import shutil
from pathlib import Path

import winnow
from winnow.trace.errors import BadInputError


def example_folder(name: str) -> Path:
    package = Path(winnow.__file__).parent
    folder = package / "examples" if (package / "examples").exists() else package / "../../targets"
    names = sorted({each.parent.name for each in folder.glob("*/*.toml")})
    if name not in names:
        remedy = f"choose one of {', '.join(names)}" if names else "install Winnow again"
        raise BadInputError(f'there is no example "{name}" ({remedy})')
    return (folder / name).resolve()


def copy_example(name: str, folder: Path) -> None:
    """Writes nothing into a folder that has files already."""
    source = example_folder(name)
    try:
        if folder.exists() and any(folder.iterdir()):
            raise BadInputError(f"{folder} is not empty (use it as it is, or name another folder)")
        unwanted = shutil.ignore_patterns("__pycache__")
        shutil.copytree(source, folder, ignore=unwanted, dirs_exist_ok=True)
    except OSError as error:
        raise BadInputError(f"{folder}: {error.strerror or error} (name another folder)") from error
