"""Arranges motifs into bursts of overlapping faults, each failure with its recovery."""

import random
from collections.abc import Callable

from msgspec.structs import replace

from bench.corpus.cast import Cast
from bench.corpus.claims import Claim
from bench.corpus.motifs import AIM_WITHIN_S, Motif, Motifs
from winnow.trace.scenarios.lines import Line, Selector
from winnow.trace.topologies.topology import Topology

Mix = dict[Callable[[], Motif | None], float]

_AIMED_SHARE = 0.25
_MEDDLING_SHARE = 0.45  # of the bursts; the others leave the control plane alone
_RECOVERY_CHANCE = 0.6  # in each later burst
_MOST_DRAWS = 30


class Noise:
    """Each method gives the lines of one burst, without its settle."""

    def __init__(
        self, topology: Topology, cast: Cast, rng: random.Random, motifs: Motifs | None = None
    ) -> None:
        self._rng = rng
        self._motifs = motifs = motifs or Motifs(topology, cast, rng)
        self._open: list[Motif] = []  # failures that have not been mended
        self._done: list[Motif] = []  # their claims end with the burst
        # These change no route, so they cannot disturb a race.
        self._gentle: Mix = {motifs.idle_link: 3, motifs.send: 1, motifs.backup_channel: 1}
        self._light: Mix = {
            motifs.idle_link: 3,
            motifs.flapping_link: 0.5,
            motifs.live_link: 2,
            motifs.reboot: 1,
            motifs.move: 0.5,
            motifs.send: 1,
        }
        self._heavy: Mix = self._light | {
            motifs.idle_link: 1,
            motifs.live_link: 6,
            motifs.reboot: 4,
            motifs.move: 6,
        }
        self._control_plane: Mix = {motifs.channel: 1, motifs.backup_channel: 1}
        self._heavy_control_plane: Mix = {motifs.backup_fault: 4}

    def burst(self, *, is_heavy: bool) -> list[Line]:
        self._begin()
        mix = self._heavy if is_heavy else self._light
        self._motifs.may_meddle = self._rng.random() < _MEDDLING_SHARE
        if self._motifs.may_meddle:
            mix = mix | self._control_plane | (self._heavy_control_plane if is_heavy else {})
        motifs = self._draw(mix, self._rng.randint(1, 11))
        motifs = self._recoveries(_RECOVERY_CHANCE) + motifs
        self._rng.shuffle(motifs)
        return self._play(motifs)

    def failover(self) -> list[Line]:
        """Only after `mend_all`."""
        self._begin()
        return self._play_in_order(self._motifs.failover())

    def mend_all(self) -> list[Line]:
        self._begin()
        return self._play(self._recoveries(1.0))

    def around(self, cause: list[Line]) -> list[Line]:
        """Puts noise before, among and after the cause, but never between an aim and its mark."""
        self._begin()
        lines: list[Line] = []
        for line in cause:
            if not line.after:
                lines += self._play_in_order(self._draw(self._gentle, self._rng.randint(0, 2)))
            lines.append(line)
        return lines + self._play_in_order(self._draw(self._gentle, self._rng.randint(1, 3)))

    def spare(self, claim: Claim) -> None:
        """Leaves these things alone from now on. Only after `mend_all`."""
        self._begin()
        assert self._motifs.claims.take(claim)

    def _begin(self) -> None:
        for motif in self._done:
            self._motifs.claims.give_back(motif.claim)
        self._done = []

    def _draw(self, mix: Mix, count: int) -> list[Motif]:
        motifs: list[Motif] = []
        for make in self._rng.choices(list(mix), list(mix.values()), k=_MOST_DRAWS):
            if len(motifs) < count and (motif := make()):
                motifs.append(motif)
        return motifs

    def _recoveries(self, chance: float) -> list[Motif]:
        due = [motif for motif in self._open if self._rng.random() < chance]
        self._open = [motif for motif in self._open if motif not in due]
        return [motif._replace(lines=list(motif.recovery), recovery=()) for motif in due]

    def _play(self, motifs: list[Motif]) -> list[Line]:
        """Aims some motifs at what the one before has set off."""
        lines: list[Line] = []
        marks: tuple[Selector, ...] = ()
        for motif in motifs:
            first, *rest = self._play_in_order([motif])
            if marks and self._rng.random() < _AIMED_SHARE:
                first = replace(first, after=self._rng.choice(marks), within_s=AIM_WITHIN_S)
            lines += [first, *rest]
            marks = motif.effects
        return lines

    def _play_in_order(self, motifs: list[Motif]) -> list[Line]:
        for motif in motifs:
            (self._open if motif.recovery else self._done).append(motif)
        return [line for motif in motifs for line in motif.lines]
