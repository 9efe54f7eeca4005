"""The cookie with which a browser is signed in.

It is `EXPIRY-RANDOM.SIGNATURE`, and the signature covers the token's hash too. So every coordinator
recognizes a cookie that none has stored, and the API does not accept it. It stops working when it
expires, when its browser signs out, and when its token is revoked.
"""

import hmac
import re
import secrets

from winnow.farm.frontend.api.common import Context
from winnow.farm.records.tokens import TokenHolder, derived

LASTS_S = 30 * 86_400

_FORM = re.compile(r"(?P<stamp>(?P<expiry>[0-9]{1,12})-[0-9a-f]{32})\.[0-9a-f]{64}")


def new_cookie(farm: Context, holder: TokenHolder) -> str:
    return _signed(
        farm, holder, f"{int(farm.storage.ledger.unix_s()) + LASTS_S}-{secrets.token_hex(16)}"
    )


def holder_of_cookie(farm: Context, cookie: str) -> TokenHolder | None:
    parts = _FORM.fullmatch(cookie)
    if parts is None or int(parts["expiry"]) < farm.storage.ledger.unix_s():
        return None
    if farm.tokens.is_revoked(cookie):
        return None
    for holder in farm.tokens.holders():
        if hmac.compare_digest(cookie, _signed(farm, holder, parts["stamp"])):
            return holder
    return None


def _signed(farm: Context, holder: TokenHolder, stamp: str) -> str:
    return f"{stamp}.{derived(farm.cookie_secret, f'cookie {holder.digest} {stamp}')}"
