"""Chooses the switch and the wording that go with a target's or a message's protocol."""

from collections.abc import Callable

from winnow.fabric.device import Device
from winnow.fabric.openflow import describe
from winnow.fabric.switches.switch import Switch
from winnow.protocols.grpc_calls import decode
from winnow.protocols.southbound import is_grpc
from winnow.trace.errors import BadInputError
from winnow.trace.targets.target import AT_ONCE, Switches, Target

MakeSwitch = Callable[[int, dict[int, bool], Switches], Device]
_OF_THE_EXTRA = ("googleapis-common-protos", "h2", "p4runtime", "pygnmi")


def why_no_switches(target: Target) -> str:
    """Says what must be installed for this target's switches, or returns ""."""
    if not target.grpc:
        return ""
    from importlib.metadata import PackageNotFoundError, distribution  # it is slow to import

    try:
        for name in _OF_THE_EXTRA:
            distribution(name)
    except PackageNotFoundError as error:
        return (
            f"switches that serve {target.protocol.name} need the package {error.name} (install "
            "Winnow with its extra, as `winnow-farm[grpc]`, or run `make dev` in a checkout)"
        )
    return ""


def switch_maker(target: Target, time_of_day_ns: Callable[[], int] = int) -> MakeSwitch:
    """gRPC's switches take a tenth of a second to import, which only their targets pay."""
    if why := why_no_switches(target):
        raise BadInputError(why)
    if gnmi := target.gnmi:
        from winnow.fabric.grpc.gnmi.switch import GnmiSwitch

        return lambda _number, ports, _limits: GnmiSwitch(ports, time_of_day_ns, gnmi.persistent)
    if not (spec := target.p4runtime):
        return Switch
    from winnow.fabric.grpc.p4.programs import Pipelines
    from winnow.fabric.grpc.p4.switch import P4Switch

    files = {f"{{here}}/{each.path}": each.content for each in target.files}
    if spec.preloaded and spec.preloaded not in files:
        raise BadInputError(f"{spec.preloaded}: there is no such file for `preloaded`")
    pipelines = Pipelines(spec, files.get(spec.preloaded))
    is_judged = bool({*target.check.invariants} - {*AT_ONCE, "one-master"})
    return lambda number, ports, _: P4Switch(number, ports, pipelines, time_of_day_ns, is_judged)


def describe_message(data: bytes) -> str:
    """Returns the type and the main fields of a message between a switch and a replica."""
    if not is_grpc(data):
        return describe.describe_message(data)
    message = decode(data)
    return f"{message.type} {message.words}".rstrip()
