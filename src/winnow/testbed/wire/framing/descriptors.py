"""Decodes gRPC messages by the descriptors that a target gives for a port."""

from functools import lru_cache, partial
from pathlib import Path

from google.protobuf import text_format
from google.protobuf.descriptor_pb2 import FileDescriptorSet
from google.protobuf.descriptor_pool import DescriptorPool
from google.protobuf.message import DecodeError
from google.protobuf.message_factory import GetMessageClass

from winnow.testbed.wire.framing.http2 import Describe
from winnow.trace.errors import BadInputError

_LONGEST_TEXT = 400


@lru_cache(maxsize=8)
def describer_for(path: Path) -> Describe:
    """Each run has a copy of the file in a folder of its own, and reads it once."""
    pool = DescriptorPool()
    try:
        for each in FileDescriptorSet.FromString(path.read_bytes()).file:
            pool.Add(each)
    except (OSError, DecodeError, TypeError) as error:
        raise BadInputError(
            f"the target's `descriptors` cannot be read: {error} (make that file with "
            "`protoc --include_imports --descriptor_set_out=FILE`)"
        ) from error
    return partial(_describe, pool)


def _describe(pool: DescriptorPool, path: str, is_reply: bool, data: bytes) -> str:
    """Returns the fields in braces, or "" if the descriptors lack the method or do not fit it."""
    try:
        method = pool.FindMethodByName(path.strip("/").replace("/", "."))
        kind = GetMessageClass(method.output_type if is_reply else method.input_type)
        text = text_format.MessageToString(kind.FromString(data), as_one_line=True)
    except (KeyError, DecodeError):
        return ""
    return f"{{{text[:_LONGEST_TEXT]}{'...' * (len(text) > _LONGEST_TEXT)}}}"
