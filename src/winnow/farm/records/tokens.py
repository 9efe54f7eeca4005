"""Who may use the farm: the tokens in the coordinators' file, and those made by command since.

The stores hold only hashes of the secrets, so a stolen backup lets nobody in. Every coordinator
reads the changes every second or two. A token works only while that list is fresh, so a
coordinator that is cut off from the stores lets nobody in.
"""

import asyncio
import contextlib
import hashlib
import hmac
import math
import time
from collections.abc import Awaitable, Callable, Iterable, Iterator

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from winnow.farm.config import Token, TokenRight
from winnow.farm.model.jobs import NotFoundError
from winnow.farm.model.teams import DEFAULT_TEAM, DEFAULT_WEIGHT
from winnow.farm.records.catalog import append_settled
from winnow.farm.records.readable import encode_readable
from winnow.farm.records.revocations import RevocationLog
from winnow.farm.records.shared_read import SharedRead
from winnow.farm.storage.access.interface import EMPTY, ConflictError, Ledger, StoreError
from winnow.trace.errors import BadInputError

LOG = "tokens"
READ_EVERY_S = 1.5
# Every request needs the list of tokens to have been read this recently.
FRESH_S = 3.0
# Even a token that may only read can sign out, and must not be able to flood the ledger that way.
SIGN_OUT_EVERY_S = 0.5


class TokenHolder(Struct, frozen=True, tag="made"):
    """What the farm keeps of an API token: its name, its right, and a hash in place of
    its secret.
    """

    name: str
    right: TokenRight
    digest: str  # of the secret
    made_by: str = ""  # empty for a token from coordinator.json
    made_unix_s: float = 0.0
    rotation: str = ""  # of the farm's secrets when it was made. It is void after the next
    team: str = DEFAULT_TEAM

    @property
    def is_operator(self) -> bool:
        """An operator manages the machines and all teams. Other admins have their team's tokens."""
        return self.right == "admin" and self.team == DEFAULT_TEAM

    @property
    def may_enrol(self) -> bool:
        return self.right == "join" or self.is_operator


class _Weighed(Struct, frozen=True, tag="weighed"):
    team: str
    weight: float
    by: str
    unix_s: float
    request: str = ""  # a hash of its key and its content, by which a repeat is known


class _Revoked(Struct, frozen=True, tag="revoked"):
    digest: str
    by: str
    unix_s: float
    request: str = ""  # a hash of its key and the token's name, by which a repeat is known


_Entry = TokenHolder | _Revoked | _Weighed
_decoder: msgspec.json.Decoder[_Entry]
_decoder = msgspec.json.Decoder(_Entry)


def entries_for_a_restore(
    of_farm: list[bytes], of_backup: list[bytes], keeps_the_backups: bool
) -> list[bytes]:
    """What must follow a backup's entries, so that only the farm's present tokens work.

    A token that only the backup has may have been revoked since, in a ledger that is gone.
    """
    entries, known = {each: _decoder.decode(each) for each in of_farm + of_backup}, {*of_backup}

    def made_in(log: list[bytes]) -> set[str]:
        return {it.digest for it in map(entries.__getitem__, log) if isinstance(it, TokenHolder)}

    revoked = {entry.digest for entry in entries.values() if isinstance(entry, _Revoked)}
    void = set() if keeps_the_backups else made_in(of_backup) - made_in(of_farm) - revoked
    later = [it for it in of_farm if it not in known and not isinstance(entries[it], _Weighed)]
    return later + [encode_readable(_Revoked(it, "a restore", time.time())) for it in sorted(void)]


def digest_of(secret: str) -> str:
    return hashlib.sha256(secret.encode(errors="replace")).hexdigest()


def derived(secret: str, purpose: str) -> str:
    """A secret for this purpose, made from `secret` in a way that cannot be reversed."""
    return hmac.new(secret.encode(errors="replace"), purpose.encode(), "sha256").hexdigest()


def holder_of(token: Token, made_by: str = "", made_unix_s: float = 0.0) -> TokenHolder:
    return TokenHolder(
        token.name, token.right, digest_of(token.secret), made_by, made_unix_s, team=token.team
    )


def _grant_of(holder: TokenHolder) -> tuple[str, str, str]:
    return holder.name, holder.right, holder.team


class TokenBook:
    def __init__(
        self,
        ledger: Ledger,
        from_file: Iterable[Token],
        rotation: str = "",
        weights: dict[str, float] | None = None,
    ) -> None:
        """`weights` is kept filled with the weight of each team that has ever had a token."""
        self._ledger = ledger
        self.log = RevocationLog(ledger, LOG, lambda it: isinstance(_decoder.decode(it), _Revoked))
        self._rotation = rotation
        # By the hash of the secret, so that the time of a look-up tells an attacker nothing.
        self._holders = {holder.digest: holder for holder in map(holder_of, from_file)}
        self.weights = {} if weights is None else weights
        teams = (DEFAULT_TEAM, *(holder.team for holder in self.holders()))
        self.weights |= dict.fromkeys(teams, DEFAULT_WEIGHT)
        self._lent: dict[str, TokenHolder] = {}
        self._revoked: set[str] = set()
        self._finished_requests: set[str] = set()
        self._version = EMPTY
        self._read_s = -math.inf
        self._reads = SharedRead(self._read)
        self._signing_out = asyncio.Lock()

    def was_read_within(self, seconds: float) -> bool:
        return time.monotonic() - self._read_s < seconds

    def holders(self) -> list[TokenHolder]:
        return list(self._holders.values())

    def by_secret(self, secret: str) -> TokenHolder | None:
        return self._holders.get(digest_of(secret))

    @contextlib.contextmanager
    def lent(self, token: Token) -> Iterator[None]:
        """Lets a child of this coordinator use the token in this block. No list shows it."""
        holder = self._lent[digest_of(token.secret)] = holder_of(token)
        try:
            yield
        finally:
            del self._lent[holder.digest]

    def borrower_of(self, secret: str) -> TokenHolder | None:
        return self._lent.get(digest_of(secret))

    def is_revoked(self, secret_or_cookie: str) -> bool:
        return digest_of(secret_or_cookie) in self._revoked

    async def sign_out(self, cookie: str) -> None:
        """Revokes one browser's cookie at every coordinator. Its token stays good."""
        async with self._signing_out:
            while not self.is_revoked(cookie):
                await asyncio.sleep(SIGN_OUT_EVERY_S)
                revoked = _Revoked(digest_of(cookie), "signing out", self._ledger.unix_s())
                await self._try_to_write(revoked)
                await self.refresh()

    async def refresh(self) -> None:
        await self._reads.join()

    async def keep_fresh(self) -> None:
        while True:
            with contextlib.suppress(StoreError):
                await self.refresh()
            await asyncio.sleep(READ_EVERY_S)

    async def make(self, token: Token, by: str) -> TokenHolder:
        """Adds a token. The request is safe to repeat, since the caller chooses the secret."""
        made = replace(holder_of(token, by, self._ledger.unix_s()), rotation=self._rotation)
        while True:
            await self.refresh()
            known = self._holders.get(made.digest)
            if known is not None and _grant_of(known) == _grant_of(made):
                return known
            if known is not None or made.digest in self._revoked:
                raise BadInputError("that secret has been used (choose a new one)")
            teams = {each.team for each in self.holders() if each.name == made.name}
            if made.team in teams:
                raise BadInputError(f"there is a token {made.name!r} already (revoke it first)")
            if teams:
                raise BadInputError(f"another team has a token {made.name!r} (choose another name)")
            await self._try_to_write(made)

    async def weigh(self, team: str, weight: float, by: str, key: str) -> None:
        """A repeat with the same `key` does nothing, even after a later weight."""
        await self.refresh()
        if team not in self.weights:
            raise NotFoundError(f"there is no team {team!r} (`winnow token make --team` makes one)")
        request = digest_of(f"{key}\n{team}\n{weight}")
        while request not in self._finished_requests:
            await self._try_to_write(_Weighed(team, weight, by, self._ledger.unix_s(), request))
            await self.refresh()

    async def revoke(
        self,
        name: str,
        by: str,
        team: str | None = None,
        first: Callable[[TokenHolder], Awaitable[None]] | None = None,
        key: str = "",
    ) -> None:
        """If a `team` is given, the token must be of that team. `first` is awaited before the token
        goes, so that a request which breaks off can be repeated. A repeat with the same `key` of
        one that has finished does nothing, even if a new token has that name.
        """

        def is_meant(holder: TokenHolder) -> bool:
            return holder.name == name and team in (None, holder.team)

        await self.refresh()
        request = digest_of(f"{key}\n{name}") if key else ""
        if request and request in self._finished_requests:
            return
        if not any(map(is_meant, self.holders())):
            raise NotFoundError(f"there is no token {name!r} (`winnow token list` shows them)")
        while named := [*filter(is_meant, self.holders())]:
            if not any(each.is_operator and not is_meant(each) for each in self.holders()):
                raise BadInputError(f"{name!r} is the last admin's token (make another first)")
            if first is not None:
                await first(named[0])
            finished = request if len(named) == 1 else ""
            await self._try_to_write(_Revoked(named[0].digest, by, self._ledger.unix_s(), finished))
            await self.refresh()

    async def _try_to_write(self, entry: _Entry) -> None:
        with contextlib.suppress(ConflictError):
            await append_settled(self._ledger, LOG, encode_readable(entry), self._version)

    async def _read(self) -> None:
        began_s = time.monotonic()
        entries, version = await self.log.read(self._version)
        for entry in map(_decoder.decode, entries):
            if isinstance(entry, _Weighed):
                self.weights[entry.team] = entry.weight
                self._finished_requests.add(entry.request)
                continue
            if isinstance(entry, TokenHolder):
                self.weights.setdefault(entry.team, DEFAULT_WEIGHT)
            if isinstance(entry, TokenHolder) and self._rotation in ("", entry.rotation):
                self._holders[entry.digest] = entry
                continue
            self._holders.pop(entry.digest, None)
            self._revoked.add(entry.digest)
            if isinstance(entry, _Revoked):
                self._finished_requests.add(entry.request)
        self._version, self._read_s = version, began_s
