"""Additions to report_support.py for tests of the storage core.
"""

from pathlib import Path
import os
import struct
import subprocess
from report_support import FaultCluster


class StorageCluster(FaultCluster):
    """A FaultCluster with any replica_count, and with storage_fault_shim.c in place of
    fault_shim.c."""

    def __init__(self, node_count=3, shard_count=1, replica_count=None, **options):
        super().__init__(node_count, shard_count, **options)
        self.replica_count = replica_count or min(node_count, 5)
        self.extra_environments = {}  # By process name.

    def __enter__(self):
        super().__enter__()
        subprocess.run(
            [
                "cc",
                "-shared",
                "-fPIC",
                "-O1",
                "-o",
                self.directory / "storage_fault_shim.so",
                Path(__file__).with_name("storage_fault_shim.c"),
                "-ldl",
            ],
            check=True,
        )
        return self

    def write_config(self):
        super().write_config()
        self.config.write_text(
            self.config.read_text().replace(
                f"replica_count = {min(len(self.founder_ids), 5)}",
                f"replica_count = {self.replica_count}",
            )
        )

    def set_storage_faults(
        self,
        node_id,
        crash_countdown=0,
        read_error_rate=0,
        write_errno=0,
        write_error_rate=0,
        short_write_rate=0,
        path_filter="",
    ):
        descriptor = os.open(self.directory / f"storage-faults-{node_id}", os.O_WRONLY | os.O_CREAT)
        os.write(
            descriptor,
            struct.pack(
                "qqqqq88s",
                crash_countdown,
                int(read_error_rate * 1e6),
                write_errno,
                int(write_error_rate * 1e6),
                int(short_write_rate * 1e6),
                path_filter.encode(),
            ),
        )
        os.close(descriptor)

    def make_environment(self, process_name):
        fault_path = self.directory / f"storage-faults-{process_name}"
        if not fault_path.exists():
            self.set_storage_faults(process_name)
        return {
            **os.environ,
            "LD_PRELOAD": str(self.directory / "storage_fault_shim.so"),
            "STORAGE_FAULT_FILE": str(fault_path),
            **self.extra_environments.get(process_name, {}),
        }

    def start_cluster(self):
        """Returns when the cluster is healthy."""
        self.start_nodes(*self.founder_ids)
        self.require_command("cluster", "create")
        self.require_health()

    def list_store_files(self, node_id, pattern="*"):
        return sorted((self.get_data_directory(node_id) / "store").glob(pattern))

    def count_store_bytes(self, node_id):
        byte_count = 0
        for path in self.list_store_files(node_id):
            try:
                byte_count += path.stat().st_size
            except FileNotFoundError:
                pass
        return byte_count

    def mount_data_directories(self, size_mebibytes, *node_ids):
        """Needs enter_network_namespace()."""
        for node_id in node_ids or self.founder_ids:
            self.get_data_directory(node_id).mkdir(mode=0o700)
            subprocess.run(
                [
                    "mount",
                    "-t",
                    "tmpfs",
                    "-o",
                    f"size={size_mebibytes}m,mode=700",
                    "tmpfs",
                    self.get_data_directory(node_id),
                ],
                check=True,
            )

    def __exit__(self, *exception):
        for process in self.child_processes:
            process.kill()
            process.wait()
        for path in self.directory.rglob("*"):
            if os.path.ismount(path):
                subprocess.run(["umount", "--lazy", path])
        super().__exit__(*exception)


def invert_bytes(path, offset, byte_count=1):
    with open(path, "r+b") as file:
        file.seek(offset)
        contents = file.read(byte_count)
        file.seek(offset)
        file.write(bytes(byte ^ 0xFF for byte in contents))
