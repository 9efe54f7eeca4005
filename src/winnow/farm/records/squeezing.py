"""Makes the records of jobs small, since a coordinator keeps all of them in memory.

Jobs of one kind and state differ in little but their ids and times. So the first
such record serves as the dictionary with which all the later ones are compressed.
"""

import zstandard

from winnow.farm.model.jobs import Job

_MOST_DICTIONARY_BYTES = 2**14


class Squeezer:
    def __init__(self) -> None:
        self._numbers: dict[tuple[str, str], int] = {}  # by kind and state
        self._codecs: list[tuple[zstandard.ZstdCompressor, zstandard.ZstdDecompressor]] = []

    def squeeze(self, job: Job, record: bytes) -> bytes:
        """Gives the number of its dictionary in one byte, and then the compressed record."""
        number = self._numbers.setdefault((job.kind, job.state), len(self._codecs))
        if number == len(self._codecs):
            model = zstandard.ZstdCompressionDict(
                record[:_MOST_DICTIONARY_BYTES], zstandard.DICT_TYPE_RAWCONTENT
            )
            self._codecs.append(
                (zstandard.ZstdCompressor(1, model), zstandard.ZstdDecompressor(model))
            )
        return bytes([number]) + self._codecs[number][0].compress(record)

    def restore(self, kept: bytes) -> bytes:
        return self._codecs[kept[0]][1].decompress(kept[1:])
