"""`restore --dry-run` reports a difference in every record that has a list of `append_element`.

Promise (docs/backup.md): the command prints each difference between the backup and the cluster.
Steps: append three messages to a chat, take a backup, and change nothing. Run
`restore --key chat --dry-run`.
Expected: "of which 0 differ", as in release 0.3.0.
Got: `replace "chat"`, with "sequence number at index 0: 0 -> 1", also right after a restore.
--control writes the list with push_back.
"""

from protocol_support import IS_CONTROL
from report_support import Client, FaultCluster, Request, report_result

with FaultCluster(3, 4) as cluster:
    cluster.start_cluster()
    add_element = Request.push_back if IS_CONTROL else Request.append_element
    with Client(cluster.config) as client:
        for message in ("a", "b", "c"):
            client.open_session().execute_request(
                add_element(Request(), "chat", "messages", message, 50))
    backup_path = cluster.directory / "game.backup"
    cluster.require_command("backup", backup_path)
    output = cluster.require_command("restore", backup_path, "--key", "chat", "--dry-run")
    report_result("of which 0 differ" in output, output)
