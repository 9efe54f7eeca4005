"""One clock after another is a year wrong, on a farm that has a retention and a night under way.

The checks are the usual ones: no trace may be gone, no fixed bug back, and the night must last.
"""

from chaos import material
from chaos.history import ENDLESS, SKEW_STEP_S
from chaos.machine import Machine
from chaos.stage import Stage, until

_YEAR_H = 365 * 24


def be_a_year_wrong(stage: Stage) -> None:
    lab = stage.lab
    _set_clocks(stage, lab.machines, 0)
    with stage.load.guest("insomniac") as client:
        label = f"{ENDLESS}-{client.name}"
        request, nights = material.night_request(label, None, client.rng), list[str]()

        def start_the_night() -> bool:
            nights.extend(client.start_night(request, label, label).jobs)
            return bool(nights)

        until(start_the_night, patience_s=60)
        # Each in turn, since only one of them tends the night.
        for coordinator in lab.coordinators:
            victims = [coordinator, stage.rng.choice(stage.stores), stage.rng.choice(lab.workers)]
            _set_clocks(stage, victims, -_YEAR_H)  # what it saves now may be stamped as old
            stage.wait(5, 5)
            _set_clocks(stage, victims, +_YEAR_H)
            stage.wait(3, 3)
            _make_it_sweep(stage, coordinator)
            _set_clocks(stage, victims, 0)
        _make_it_sweep(stage, lab.coordinators[0])
        for night in nights:
            client.cancel(night)


def be_wrong_on_two_stores(stage: Stage) -> None:
    """Sets two stores' clocks wrong. Coordinators have heard them all, and must outvote them."""
    wrong = stage.rng.sample(stage.stores, 2)
    _set_clocks(stage, stage.lab.machines, 0)
    for hours in (-_YEAR_H, +_YEAR_H):
        _set_clocks(stage, wrong, hours)
        stage.wait(3, 3)
        for coordinator in stage.lab.coordinators:
            _make_it_sweep(stage, coordinator)
    _set_clocks(stage, wrong, 0)


def be_wrong_beside_two_lost(stage: Stage) -> None:
    """Sets one store's clock wrong while two are lost.

    The coordinators restart, and then lack two of the clocks.
    """
    wrong, *lost = stage.rng.sample(stage.stores, 3)
    _set_clocks(stage, stage.lab.machines, 0)
    with stage.out_of_reach(lost):
        for hours in (-_YEAR_H, +_YEAR_H):
            for coordinator in stage.lab.coordinators:
                _set_clocks(stage, [wrong, coordinator], hours)
                _make_it_sweep(stage, coordinator)
                stage.await_acknowledgement()
                _set_clocks(stage, [coordinator], 0)
    _set_clocks(stage, [wrong], 0)
    _make_it_sweep(stage, stage.lab.coordinators[0])


def _set_clocks(stage: Stage, machines: list[Machine], hours: int) -> None:
    for machine in machines:
        machine.skew_clock(hours * SKEW_STEP_S)
        stage.note("clock-skew", [machine], f"{hours} h")


def _make_it_sweep(stage: Stage, coordinator: Machine) -> None:
    """Restarts a coordinator, which makes it look for traces that are past the retention."""
    with stage.killed([coordinator]):
        has_started = coordinator.watch_for(b" listens at ")
    until(has_started, patience_s=60)
    stage.wait(3, 3)
