"""Runs one store's blob server. The store's launcher starts it."""

from winnow.farm import service
from winnow.farm.blobs.server import serve

service.main(serve)
