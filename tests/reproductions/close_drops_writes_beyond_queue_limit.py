"""The gateway runs only the first 256 writes that have arrived on a closed connection.

Promise (docs/gateway.md): the writes that have arrived on a closed connection run.
Steps: send 1,000 INCR commands (27 KB) in one call, wait until the gateway's host has acknowledged
all bytes, and close the connection without reading.
Expected: the counter reaches 1,000.
Got: about 256. The rest stays in the input buffer, which is discarded when the first reply has
caused a reset.
--control sends 250 commands.
"""

import fcntl
import termios

from gateway_support import IS_CONTROL, RespConnection, start_gateway
from report_support import FaultCluster, report_result, wait_until

command_count = 250 if IS_CONTROL else 1000
with FaultCluster(3, 4) as cluster:
    cluster.start_cluster()
    start_gateway(cluster)
    writer, reader = RespConnection(), RespConnection()
    writer.send_commands(*["INCR counter"] * command_count)
    while any(fcntl.ioctl(writer.socket, termios.TIOCOUTQ, bytes(4))):
        pass
    writer.close()

    def read_counter():
        return int(reader.run_command("GET counter") or 0)

    wait_until(lambda: read_counter() == command_count, 30)
    report_result(read_counter() == command_count, f"{read_counter()} of {command_count} ran")
