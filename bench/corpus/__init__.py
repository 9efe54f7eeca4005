"""Failing traces of the sample controller, each with its true cause hidden in noise."""

from bench.corpus.cases import SIZES, Case, CorpusError, make_case
from bench.corpus.catalogue import BUGS, PlantedBug, trigger
from bench.corpus.kestrel import Note, fired, kestrel, noting, read_notes, with_bugs, without_bug

__all__ = [
    "BUGS",
    "SIZES",
    "Case",
    "CorpusError",
    "Note",
    "PlantedBug",
    "fired",
    "kestrel",
    "make_case",
    "noting",
    "read_notes",
    "trigger",
    "with_bugs",
    "without_bug",
]
