"""Checks that failing traces are what the machine that found them says they are. No I/O."""

from collections.abc import Callable, Iterable, Sequence

import msgspec

from winnow.diagnosis.record import Diagnosis
from winnow.farm.model.jobs import CampaignPlan
from winnow.farm.packs.file import looks_of, traces_in
from winnow.minimize.certificate import CERTIFICATE
from winnow.replay.plan import PLAN
from winnow.trace.errors import BadInputError
from winnow.trace.events import Header, Input, Record
from winnow.trace.file import Cover, parse_cover, records_in
from winnow.trace.hashing import blob_id
from winnow.trace.seeds import STEERING
from winnow.trace.targets.build import build_of
from winnow.trace.targets.target import Target


def require_fuzzed_by(plans: Sequence[CampaignPlan], cover: Cover, is_their_build: bool) -> None:
    """Refuses a worker's failing trace unless fuzzing by one of these plans could have made it.

    A trace names the programs that its replays run. One machine could otherwise have the others
    certify a program of its own, which would then run wherever the result is replayed. So it
    could by a host's name, which commands are given, or by attaching a plan for its replays.
    """
    header, target = cover.header, plans[0].target
    if header.made_by != "fuzz" or cover.attachments.keys() & {PLAN, CERTIFICATE}:
        raise BadInputError("no fuzzer made it")
    # No digest covers the fuzzer's commands.
    are_offered = {*header.target.fuzz_commands} <= {*target.fuzz_commands}
    are_offered &= {seed.name for seed in header.seeds} <= {*target.drawn_seeds, STEERING}
    # Nor does a build's digest cover the build that its replicas begin as in an upgrade.
    is_their_build &= _old_digest_of(header.target) == _old_digest_of(target)
    if not (are_offered and is_their_build and header.topology in [it.topology for it in plans]):
        raise BadInputError("it is not a run of what its job fuzzes")


def check_fuzzed_inputs(header: Header, records: Iterable[Record]) -> None:
    """Raises BadInputError if a fuzzer's trace has a command that its target does not offer.

    The machine that made such a trace has put that command in, to have it run wherever
    the trace or its result is replayed.
    """
    target = header.target
    if header.made_by != "fuzz":
        return
    offered = {
        (declared.name, name, str(value))
        for declared in target.inputs
        for name, values in declared.arguments.items()
        for value in values
    }
    hosts = {None, *(host.name for host in header.topology.hosts)}
    lines = (record.line for record in records if isinstance(record, Input))
    for line in filter(None, (header.opening, *lines)):
        has_own_words = any((line.name, *each) not in offered for each in line.arguments or ())
        has_own_words |= bool(line.name) and not {line.host, line.to} <= hosts
        if has_own_words or (line.command and line.command not in target.fuzz_commands):
            raise BadInputError(f"no fuzzer made this trace: its target offers no such `{line.do}`")


def _old_digest_of(target: Target) -> str:
    old = target.old_build
    return build_of(old).digest if old else ""


def check_pack(
    data: bytes,
    places: Iterable[int],
    packed_plans: Iterable[bytes],
    check_guess: Callable[[Diagnosis, bytes], None],
) -> None:
    """Raises BadInputError unless the traces at these places bear out what the pack's head says."""
    plans = [msgspec.msgpack.decode(each, type=CampaignPlan) for each in packed_plans]
    target = plans[0].target
    traces = [*traces_in(data)]
    for packed, trace in (traces[at] for at in places):
        cover = parse_cover(trace)
        if (blob_id(trace), looks_of(cover)) != (packed.trace, packed.looks):
            raise BadInputError("one of its traces is not what its head says")
        own = cover.header.target
        is_their_build = own == target or build_of(own).digest == build_of(target).digest
        require_fuzzed_by(plans, cover, is_their_build)
        check_fuzzed_inputs(cover.header, records_in(trace))
        if packed.looks.first_guess:
            check_guess(packed.looks.first_guess, trace)
