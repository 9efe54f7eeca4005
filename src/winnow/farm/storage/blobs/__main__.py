"""Runs one store's blob server. The store's launcher starts it."""

from winnow.farm.runtime import service
from winnow.farm.storage.blobs.server import serve

service.main(serve)
