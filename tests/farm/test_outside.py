"""A machine's settings for proxies are obeyed, and a wrong one is named."""

import os

import httpx
import pytest

from winnow.farm.runtime.outside import settings_to_reach
from winnow.farm.tickets.github import GitHub
from winnow.trace.errors import BadInputError


@pytest.fixture(autouse=True)
def no_settings(monkeypatch: pytest.MonkeyPatch) -> None:
    for name in [each for each in os.environ if each.lower().endswith("_proxy")]:
        monkeypatch.delenv(name)


@pytest.mark.parametrize(
    ("url", "proxy"),
    [("https://chat.example/hook", "http://proxy.example:3128"), ("https://in.lab.example/", None)],
)
def test_an_ipv6_network_in_no_proxy_changes_nothing_for_other_hosts(
    url: str, proxy: str | None, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("HTTPS_PROXY", "proxy.example:3128")
    monkeypatch.setenv("NO_PROXY", "localhost,10.0.0.0/8,fd00::/8,.lab.example")
    assert settings_to_reach(url)["proxy"] == proxy
    httpx.Client(**settings_to_reach(url)).close()
    GitHub(url, "team/controller", "a token")


@pytest.mark.parametrize(
    ("name", "value"), [("ALL_PROXY", "gopher://a"), ("SSL_CERT_FILE", "/gone")]
)
def test_a_setting_that_cannot_be_used_is_named(
    name: str, value: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv(name, value)
    with pytest.raises(BadInputError, match=name):
        settings_to_reach("https://chat.example/hook")
