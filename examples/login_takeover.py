#!/usr/bin/env python3
"""Logs a player in, and saves their progress until they log in on another server."""

import argparse
import re
import secrets
from urllib.parse import quote

from tandemkv import Client, ConditionFailedError, Request, Session


class Login:
    """The tag in braces puts both records on one shard, so a causal write can test the owner."""

    def __init__(self, session: Session, player: str) -> None:
        self.session = session
        # A brace in the name would give the two keys different tags.
        self.player_key = "player:" + re.sub("[%:{}]", lambda match: quote(match[0]), player)
        self.login_key = f"login:{{{self.player_key}}}"
        self.token = secrets.token_hex().encode()
        session.execute_request(Request().set_field(self.login_key, "owner", self.token))

    def is_owner(self) -> bool:
        reply = self.session.execute_request(Request().get_field(self.login_key, "owner"))
        return reply.results[0].value == self.token

    def save_progress(self) -> bool:
        """Return False, and write nothing, if another server has taken over."""
        try:
            self.session.execute_request(
                Request("causal").require_equal(self.login_key, "owner", self.token)
                .increment_field(self.player_key, "saves", 1))
            return True
        except ConditionFailedError:
            return False


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("config", help="node addresses, or the configuration file")
    parser.add_argument("player")
    parser.add_argument("--save-interval", type=float, default=1, help="in seconds")
    options = parser.parse_args()
    with Client(options.config) as client:
        login = Login(client.open_session(), options.player)
        with client.subscribe_key(login.login_key) as subscription:
            print("logged in", flush=True)
            is_owner = True
            while is_owner:
                try:
                    # The first notification covers a takeover that preceded the subscription.
                    subscription.take_notification(options.save_interval)
                    is_owner = login.is_owner()
                except TimeoutError:
                    is_owner = login.save_progress()
        print("logged in elsewhere")


if __name__ == "__main__":
    main()
