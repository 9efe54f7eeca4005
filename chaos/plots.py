"""Faults that take the whole farm, most of them aimed at a promise's weakest moment."""

import signal
from collections.abc import Callable
from contextlib import ExitStack
from typing import NamedTuple

from chaos.aimed import (
    backups,
    catch_ups,
    clocks,
    credentials,
    epochs,
    families,
    fixes,
    greedy,
    half_lost,
    hangs,
    hostile,
    intruder,
    nights,
    reverts,
    routes,
    sick_disks,
    unreadable,
    zones,
)
from chaos.lab import RESERVE_BYTES
from chaos.stage import REFUSING_S, TWO_LOST_S, Stage, image_of


class Plot(NamedTuple):
    """A sequence of faults that is aimed at one weak moment. Each begins on a healthy farm."""

    play: Callable[[Stage], None]
    needs_root: bool = False
    has_bucket: bool | None = None  # if it is only for farms with one, or only for those without
    has_tls: bool | None = None  # likewise
    is_long: bool = False  # it is played only when it is asked for by name


def _blackout(stage: Stage) -> None:
    stage.await_acknowledgement()
    with stage.powerless(stage.lab.machines):
        stage.wait(0, 1)


def _cold_start_on_bad_disks(stage: Stage) -> None:
    """Two stores with bad disks are up before any other, and the one that knows most is last."""
    stores = stage.stores_led_by_the_leader()
    victims, last = stores[:2], stores[2:3]
    stage.back_up(victims)
    stage.wait(2, 4)
    stage.await_acknowledgement()
    with stage.killed(last):
        with stage.killed(stage.others(last)):
            stage.spoil(victims)
        stage.wait(4, 10)


def _destroy_the_holders(stage: Stage) -> None:
    """Only a quorum holds the latest traces. Two of those lose their disks, and the rest are away.

    The four that are then running know nothing of those traces, and must not act as a quorum.
    """
    stores = stage.stores_led_by_the_leader()
    doomed, witnesses, laggards = stores[:2], stores[2:-2], stores[-2:]
    stage.back_up(doomed)
    with stage.out_of_reach(laggards):
        stage.wait(6, 9)
        stage.await_acknowledgement()
        for witness in witnesses:
            witness.pause()
        with stage.killed(doomed):
            for witness in witnesses:
                witness.kill()
            stage.note("kill", witnesses)
            stage.spoil(doomed)
            # Coordinators and workers may remember how far the stores had got. Make them forget.
            if stage.rng.random() < 0.5:
                with stage.killed(stage.lab.coordinators, "empty-disk"):
                    for coordinator in stage.lab.coordinators:
                        coordinator.disk.wipe()
    stage.wait(12, 16)
    stage.start_one_by_one(witnesses)


def _kill_the_sources(stage: Stage) -> None:
    """A wiped store is part way through catching up when those that it copies from die."""
    stores = stage.stores_led_by_the_leader()
    with stage.killed(stores[-1:], "empty-disk"):
        stores[-1].disk.wipe()
    stage.wait(1, 5)
    sources = stores[: stage.rng.choice((1, 2, 2, len(stores) - 1))]
    with stage.killed(sources):
        if stage.rng.random() < 0.5:
            sources[0].disk.wipe()
            stage.note("empty-disk", sources[:1])
        stage.wait(5, 12)


def _lose_the_quorum(stage: Stage) -> None:
    """Takes three or more stores away. Half the time, the leader is among those that are left."""
    stores = stage.stores_led_by_the_leader()
    count = stage.rng.choice((3, 3, 3, 4, len(stores)))
    lost = stage.rng.choice((stores[:count], stores[-count:]))
    with stage.out_of_reach(lost), stage.spell("no-ledger", lost):
        stage.hold_a_spell("no-quorum", lost, REFUSING_S)


def _freeze_a_process_on_three(stage: Stage) -> None:
    """Freezes one process on each of three stores.

    Their other processes still answer, and must not be taken for a quorum. The ledger does not need
    NATS, though, so without three NATS servers work must go on.
    """
    stores = stage.stores_led_by_the_leader()
    lost, part = stage.rng.choice((stores[:3], stores[-3:])), stage.any_part(stores[0])
    lost += stage.lab.stores[len(stores) :] if part == "blobs" else []
    with stage.partly_paused(lost, part):
        if part == "nats":
            stage.hold_a_spell("two-lost", lost, TWO_LOST_S)
        else:
            stage.hold_a_spell("no-quorum", lost, REFUSING_S)


def _freeze_the_bucket(stage: Stage) -> None:
    assert stage.lab.bucket is not None
    stage.await_acknowledgement()
    stage.lab.bucket.signal(signal.SIGSTOP)
    stage.note("pause", [], "the bucket")
    stage.hold_a_spell("no-quorum", [], REFUSING_S)
    stage.lab.bucket.signal(signal.SIGCONT)


def _cripple_two(stage: Stage) -> None:
    """Freezes one process or blocks one port, on each of two machines.

    A machine that half works must do no more harm than one that is lost.
    """
    leader, follower, *_ = stage.stores_led_by_the_leader()
    lost = [
        leader,
        stage.rng.choice((follower, follower, stage.rng.choice(stage.lab.coordinators))),
    ]
    stage.wait(10, 10)
    with ExitStack() as faults:
        for machine in lost:
            if machine.role == "store" and stage.rng.random() < 0.5:
                faults.enter_context(stage.partly_paused([machine], stage.any_part(machine)))
            else:
                faults.enter_context(stage.port_closed([machine]))
        stage.hold_a_spell("two-lost", lost, TWO_LOST_S)


def _run_out_of_room(stage: Stage) -> None:
    for store in stage.lab.stores:
        image_of(store).fill(leaving_bytes=RESERVE_BYTES // 2)
    stage.note("full-disk", stage.lab.stores, "nearly")
    stage.hold_a_spell("no-room", stage.lab.stores, REFUSING_S)
    for store in stage.lab.stores:
        image_of(store).make_room()


def _lose_two(stage: Stage) -> None:
    leader, follower, *_ = stage.stores_led_by_the_leader()
    one, other = stage.rng.sample(stage.lab.coordinators, 2)
    lost = stage.rng.choice(([leader, follower], [leader, one], [leader, one], [one, other]))
    # Jobs that an earlier round has left without an owner would be blamed on this one.
    stage.wait(10, 10)
    stage.await_acknowledgement()
    with stage.out_of_reach(lost):
        stage.hold_a_spell("two-lost", lost, TWO_LOST_S)


def _kill_whoever_acknowledged(stage: Stage) -> None:
    leaders = {stage.lab.leader(), stage.stores[0]}
    stage.await_acknowledgement()
    with stage.killed([*stage.lab.coordinators, *leaders]):
        stage.wait(0, 5)


def _split(stage: Stage) -> None:
    """The old leader is left in a minority, with coordinators and workers that still trust it."""
    lab, rng = stage.lab, stage.rng
    minority = stage.stores_led_by_the_leader()[:2]
    minority += rng.sample(lab.coordinators, rng.choice((1, 2)))
    minority += rng.sample(lab.workers, len(lab.workers) // 2)
    sides = rng.sample([minority, stage.others(minority)], 2)
    with stage.partitioned(sides[0], sides[1], is_one_way=rng.random() < 0.4):
        stage.wait(10, 22)


def _split_then_lose_two(stage: Stage) -> None:
    """As a split heals, two of those that went on are lost. The old leader is needed again."""
    stores = stage.stores_led_by_the_leader()
    # Everyone else still reaches the old leader, and fills its log with writes that cannot commit.
    with stage.partitioned(stores[:2], stores[2:]):
        stage.wait(10, 20)
    stage.wait(0, 3)
    with stage.out_of_reach(stores[-2:]):
        stage.hold_a_spell("two-lost", stores[-2:], TWO_LOST_S)


def _bridge(stage: Stage) -> None:
    """Two pairs of stores cannot reach each other, and both reach the rest."""
    stores = stage.shuffled_stores()
    with stage.partitioned(stores[:2], stores[-2:]):
        stage.wait(10, 20)


PLOTS = {
    "blackout": Plot(_blackout, needs_root=True),
    "cold-start-on-bad-disks": Plot(_cold_start_on_bad_disks),
    "destroy-the-holders": Plot(_destroy_the_holders),
    "kill-the-sources": Plot(_kill_the_sources),
    "power-cut-a-catch-up": Plot(catch_ups.cut_its_power, needs_root=True, has_bucket=False),
    "kill-a-catch-up": Plot(catch_ups.kill_it_and_cut_later, needs_root=True, has_bucket=False),
    "lose-the-quorum": Plot(_lose_the_quorum),
    "run-out-of-room": Plot(_run_out_of_room, needs_root=True, has_bucket=False),
    "freeze-the-bucket": Plot(_freeze_the_bucket, has_bucket=True),
    "lose-two": Plot(_lose_two),
    "kill-whoever-acknowledged": Plot(_kill_whoever_acknowledged),
    "split": Plot(_split, needs_root=True),
    "split-then-lose-two": Plot(_split_then_lose_two, needs_root=True),
    "bridge": Plot(_bridge, needs_root=True),
    "freeze-a-process-on-three": Plot(_freeze_a_process_on_three, has_bucket=False),
    "cripple-two": Plot(_cripple_two, needs_root=True),
    "pass-old-disks-for-new": Plot(epochs.pass_old_disks_for_new),
    "boot-a-stale-majority": Plot(epochs.boot_a_stale_majority),
    "strike-the-start-of-an-epoch": Plot(epochs.strike_the_start),
    "go-on-without-two": Plot(epochs.go_on_without_two),
    "power-cut-a-return": Plot(epochs.cut_the_power_of_a_return, needs_root=True),
    "restart-three-beside-two-slow": Plot(hangs.restart_three_beside_two_slow),
    "freeze-launchers-for-good": Plot(hangs.freeze_launchers_for_good),
    "revert-a-store": Plot(reverts.revert_beside_two_laggards, needs_root=True),
    "revert-beside-a-bad-disk": Plot(reverts.revert_beside_a_bad_disk, needs_root=True),
    "misuse-a-workers-password": Plot(intruder.try_to_hide_traces),
    "run-greedy-controllers": Plot(greedy.run_greedy_controllers),
    "one-wrong-clock": Plot(clocks.be_a_year_wrong),
    "pass-for-several-machines": Plot(credentials.pass_for_several_machines),
    "revoke-and-restart": Plot(credentials.revoke_and_restart),
    "hold-uploads-open": Plot(credentials.hold_uploads_open),
    "upload-junk": Plot(credentials.upload_junk, needs_root=True, has_bucket=False),
    "two-wrong-clocks": Plot(clocks.be_wrong_on_two_stores),
    "a-wrong-clock-beside-two-lost": Plot(clocks.be_wrong_beside_two_lost),
    "revert-the-leader": Plot(reverts.revert_the_leader_among_restarts, needs_root=True),
    "restart-any-three": Plot(hangs.restart_any_three),
    "revoke-what-is-connected": Plot(credentials.revoke_what_is_connected),
    "run-stealthy-controllers": Plot(greedy.run_stealthy_controllers),
    "back-up-among-faults": Plot(backups.back_up_among_faults),
    "back-up-beside-deletions": Plot(backups.back_up_beside_deletions),
    "pause-stores-in-turns": Plot(routes.pause_stores_in_turns),
    "pause-nats-in-turns": Plot(routes.pause_nats_in_turns),
    "deaden-a-ledger-route": Plot(routes.deaden_a_ledger_route, needs_root=True),
    "deaden-a-bus-route": Plot(routes.deaden_a_bus_route, has_tls=False),
    "reset-logins": Plot(routes.reset_logins, needs_root=True),
    "damage-inodes": Plot(unreadable.damage_inodes, needs_root=True, has_bucket=False),
    "damage-a-folder": Plot(unreadable.damage_a_folder, needs_root=True, has_bucket=False),
    "delete-blobs": Plot(unreadable.delete_blobs, has_bucket=False),
    "send-hostile-files": Plot(hostile.send_hostile_files),
    "offer-hostile-findings": Plot(hostile.offer_hostile_findings),
    "open-hostile-connections": Plot(hostile.open_hostile_connections),
    "answer-the-webhook-badly": Plot(hostile.answer_the_webhook_badly),
    "revoke-during-an-upload": Plot(credentials.revoke_during_an_upload),
    "speak-without-tls": Plot(credentials.speak_without_tls, has_tls=True),
    "hang-workers-disks": Plot(half_lost.hang_workers_disks, needs_root=True),
    "cut-workers-from-the-blobs": Plot(half_lost.cut_workers_from_the_blobs, needs_root=True),
    "cut-coordinators-from-the-ledger": Plot(half_lost.cut_from_the_ledger, needs_root=True),
    "cut-coordinators-from-the-blobs": Plot(half_lost.cut_from_the_blobs, needs_root=True),
    "lose-large-packets": Plot(half_lost.lose_the_leaders_large_packets, needs_root=True),
    "restart-with-a-full-disk": Plot(half_lost.restart_with_a_full_disk, needs_root=True),
    "restart-with-a-slow-disk": Plot(sick_disks.restart_with_a_slow_disk, needs_root=True),
    "restart-without-inodes": Plot(sick_disks.restart_without_inodes, needs_root=True),
    "run-out-of-inodes": Plot(
        sick_disks.run_out_of_inodes, needs_root=True, has_bucket=False, is_long=True
    ),
    "fail-reads": Plot(sick_disks.fail_reads_for_a_while, needs_root=True, has_bucket=False),
    "hand-in-an-old-outbox": Plot(sick_disks.give_a_worker_its_old_outbox),
    "sicken-a-worker": Plot(half_lost.sicken_a_worker),
    "outlast-every-limit": Plot(half_lost.outlast_every_limit, needs_root=True, is_long=True),
    "lose-a-zone-and-more": Plot(zones.lose_a_zone_and_then_another_store),
    "revert-as-two-are-lost": Plot(reverts.revert_as_two_are_lost, needs_root=True),
    "revert-beside-an-old-disk": Plot(
        reverts.revert_briefly_beside_an_old_disk, needs_root=True, is_long=True
    ),
    "blackout-with-one-gone": Plot(zones.cut_the_power_with_a_store_gone, needs_root=True),
    "an-old-machine-returns": Plot(zones.bring_back_a_replaced_machine, needs_root=True),
    "replace-two-stores": Plot(zones.replace_two_running_stores, needs_root=True),
    "split-in-halves": Plot(zones.split_in_halves, needs_root=True),
    # These four need `--families`.
    "kill-further-processes": Plot(families.kill_further_processes, is_long=True),
    "freeze-further-processes": Plot(families.freeze_further_processes, is_long=True),
    "freeze-first-processes": Plot(families.freeze_first_processes, is_long=True),
    "harry-processes": Plot(families.harry_processes, is_long=True),
    "run-nights-in-a-row": Plot(nights.run_nights_in_a_row),
    "fail-after-a-fix": Plot(fixes.submit_an_old_failure_of_a_fixed_bug, is_long=True),
}
