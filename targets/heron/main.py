"""Starts one replica of Heron."""

import logging

from heron.replica import Replica
from heron.settings import parse

logging.basicConfig(level=logging.DEBUG, format="%(asctime)s %(threadName)s %(message)s")
Replica(parse()).run()
