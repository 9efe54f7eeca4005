import msgspec

from winnow.farm.records import history
from winnow.minimize.entries import Ended
from winnow.replay.attempt import Attempt


def test_an_attempt_is_read_though_an_earlier_release_laid_out_its_notes_otherwise() -> None:
    ended = Ended(7, Attempt("reproduced", "identity"))
    unix_s, fields = msgspec.msgpack.decode(history.encode(ended, 100.0))
    fields["attempt"]["history"] = "in a layout that is gone"
    assert history.decode(msgspec.msgpack.encode([unix_s, fields])).entry == ended
