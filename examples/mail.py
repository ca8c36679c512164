#!/usr/bin/env python3
"""Sends a mail with an item attached, or claims it. The item always has one holder."""

import argparse

from tandemkv import Client, ConditionFailedError, Request, Session


def get_mail_key(player: str, mail_id: str) -> str:
    return f"{{player:{player}}}:mail:{mail_id}"


def send_mail(session: Session, mail_id: str, sender: str, recipient: str, item: str,
              text: str) -> bool:
    """Return False if the sender lacks the item. Repeat it after a transient error."""
    sender_key, mail_key, item_field = (f"player:{sender}", get_mail_key(recipient, mail_id),
                                        f"item:{item}")
    try:
        session.execute_request(
            Request().set_idempotency_key(mail_key)
            .require_exists(sender_key, item_field).require_no_record(mail_key)
            .delete_field(sender_key, item_field)
            .set_field(mail_key, "text", text).set_field(mail_key, item_field, 1)
            .push_back(f"{{player:{recipient}}}:inbox", "mail_ids", mail_id))
        return True
    except ConditionFailedError:
        return False


def claim_attachment(session: Session, mail_id: str, player: str, item: str) -> bool:
    """Return False if the mail has no such item. The condition makes a repeat harmless."""
    mail_key, item_field = get_mail_key(player, mail_id), f"item:{item}"
    try:
        session.execute_request(
            Request().require_exists(mail_key, item_field).delete_field(mail_key, item_field)
            .set_field(f"player:{player}", item_field, 1))
        return True
    except ConditionFailedError:
        return False


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("config", help="node addresses, or the configuration file")
    parser.add_argument("mail_id")
    parser.add_argument("player")
    parser.add_argument("item", help="the id of a unique item")
    parser.add_argument("--to", metavar="PLAYER", help="send the item, instead of claiming it")
    parser.add_argument("--text", default="")
    arguments = parser.parse_args()
    with Client(arguments.config) as client:
        session = client.open_session()
        if arguments.to:
            is_sent = send_mail(session, arguments.mail_id, arguments.player, arguments.to,
                                arguments.item, arguments.text)
            print("sent" if is_sent else "not sent")
        else:
            is_claimed = claim_attachment(session, arguments.mail_id, arguments.player,
                                          arguments.item)
            print("claimed" if is_claimed else "not attached")


if __name__ == "__main__":
    main()
