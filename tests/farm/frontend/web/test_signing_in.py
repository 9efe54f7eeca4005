"""Signing in and out on a real farm with TLS, at separate coordinators."""

import ssl

import httpx

from bench.farm.rig import local_farm, wait_until


def test_a_cookie_works_at_every_coordinator_until_it_is_signed_out_at_any() -> None:
    with local_farm(workers=0, tls=True, coordinators=2) as rig:
        config = rig.farm.config()
        first, second = config.urls
        trust = ssl.create_default_context(cadata=config.coordinator.access.authority)
        with httpx.Client(verify=trust, trust_env=False, timeout=60) as browser:
            signed_in = browser.post(f"{first}/login", data={"token": config.token("submit")})
            assert {"Secure", "HttpOnly"} <= set(signed_in.headers["set-cookie"].split("; "))
            copied = {"Cookie": f"winnow={browser.cookies['winnow']}"}

            def statuses() -> list[int]:
                return [browser.get(f"{it}/farm", headers=copied).status_code for it in config.urls]

            assert statuses() == [200, 200]
            # A farm that is short of CPU may answer 503, and says that the copy still works.
            wait_until(lambda: browser.post(f"{second}/logout", headers=copied).is_redirect, 60)
            assert not browser.cookies
            wait_until(lambda: statuses() == [303, 303], 60)
