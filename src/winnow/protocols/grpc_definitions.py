"""The protobuf messages of P4Runtime and gNMI, as in `p4.WriteRequest` and `gnmi.Path`.

The definitions are those of the packages `p4runtime` and `pygnmi`. The first was generated for a
protobuf that is long gone, and fails when it is imported. So the serialized descriptor is read out
of each generated file. They go into a pool of Winnow's own, where they cannot clash with another
copy that a user's tests have imported. See journal/p4runtime.md.
"""

import ast
import re
from importlib.metadata import distribution
from typing import Any

from google.protobuf import any_pb2, descriptor_pb2
from google.protobuf.descriptor_pool import DescriptorPool
from google.protobuf.message import DecodeError
from google.protobuf.message_factory import GetMessageClass

Proto = Any  # a protobuf message, whose class is made at run time

# Each comes after those that it imports.
_GENERATED_FILES = (
    ("googleapis-common-protos", "google/rpc/status_pb2.py"),
    ("p4runtime", "p4/config/v1/p4types_pb2.py"),
    ("p4runtime", "p4/config/v1/p4info_pb2.py"),
    ("p4runtime", "p4/v1/p4data_pb2.py"),
    ("p4runtime", "p4/v1/p4runtime_pb2.py"),
    ("pygnmi", "pygnmi/spec/v080/gnmi_ext_pb2.py"),
    ("pygnmi", "pygnmi/spec/v080/gnmi_pb2.py"),
)
_DESCRIPTOR = re.compile(r"(?:serialized_pb=|AddSerializedFile\()\s*(b(['\"]).*\2)")


def _load() -> DescriptorPool:
    pool = DescriptorPool()
    for well_known in (any_pb2, descriptor_pb2):
        pool.AddSerializedFile(well_known.DESCRIPTOR.serialized_pb)
    for package, path in _GENERATED_FILES:
        source = distribution(package).locate_file(path).read_text()
        ((literal, _),) = _DESCRIPTOR.findall(source)
        pool.AddSerializedFile(ast.literal_eval(literal))
    return pool


_POOL = _load()


class _Package:
    def __init__(self, name: str) -> None:
        self._name = name

    def __getattr__(self, message: str) -> Any:
        try:
            kind = GetMessageClass(_POOL.FindMessageTypeByName(f"{self._name}.{message}"))
        except KeyError as error:
            raise AttributeError(message) from error
        setattr(self, message, kind)
        return kind


p4, p4_config, gnmi, rpc = map(_Package, ("p4.v1", "p4.config.v1", "gnmi", "google.rpc"))


def parsed(kind: Any, body: bytes) -> Proto | None:
    """Returns None if the bytes are no message of this kind."""
    try:
        return kind.FromString(body)
    except DecodeError:
        return None
