"""Runs one store, like `winnow store` but without importing the other commands."""

from winnow.farm.runtime import service
from winnow.farm.storage.ledger.store import run_store

service.exit_on_bad_input(lambda: run_store(*service.command_line()))
