"""Plain writers that give a disk the bytes and syncs of a run, without any of TandemKV's code."""

import mmap
import multiprocessing
import os
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

BLOCK_BYTES = 4096
CHUNK_BYTES = 1 << 20
WAL_FILE_BYTES = 1 << 30  # The default of checkpoint_wal_bytes.


@dataclass
class Writer:
    """Writes file_bytes of one file in a cycle. Its writes are due at a fixed rate."""

    path: Path
    file_bytes: int
    write_bytes: float
    writes_per_second: float
    duration_seconds: float


def fill_file(path: Path) -> None:
    with path.open("wb") as file:
        file.writelines([os.urandom(CHUNK_BYTES)] * (WAL_FILE_BYTES // CHUNK_BYTES))
        os.fsync(file.fileno())


def run_writer(writer: Writer) -> list[float]:
    """Returns the seconds from each write's due time to its sync. Overdue writes share a sync."""
    buffer = memoryview(mmap.mmap(-1, 16 * CHUNK_BYTES))  # Aligned, as direct I/O requires.
    buffer[:] = os.urandom(CHUNK_BYTES) * 16
    descriptor = os.open(writer.path, os.O_WRONLY | os.O_CREAT | os.O_DSYNC | os.O_DIRECT)
    interval = 1 / writer.writes_per_second
    max_group_count = max(int(len(buffer) / writer.write_bytes), 1)
    latencies: list[float] = []
    offset = 0
    start_time = time.monotonic()
    while (due_time := start_time + len(latencies) * interval) < (
            start_time + writer.duration_seconds):
        time.sleep(max(due_time - time.monotonic(), 0))
        group_count = min(int(max(time.monotonic() - due_time, 0) / interval) + 1, max_group_count)
        byte_count = max(round(group_count * writer.write_bytes / BLOCK_BYTES), 1) * BLOCK_BYTES
        offset = 0 if offset + byte_count > writer.file_bytes else offset
        offset += os.pwrite(descriptor, buffer[:byte_count], offset)
        latency = time.monotonic() - due_time
        latencies.extend(latency - index * interval for index in range(group_count))
    os.close(descriptor)
    return latencies


def measure_sync_latencies(parent_directory: Path | None, writer_count: int,
                           syncs_per_second: float, wal_bytes_per_second: float,
                           other_bytes_per_second: float, total_file_bytes: int,
                           duration_seconds: float) -> list[float]:
    """Returns the sorted latencies, in seconds, of writer_count WAL writers with the given totals.

    One more writer adds other_bytes_per_second in writes of 1 MiB. Its file grows until all have
    total_file_bytes, since a virtual disk can be much slower for new blocks.
    """
    with tempfile.TemporaryDirectory(prefix="tandemkv-", dir=parent_directory) as directory:
        writers = [Writer(Path(directory, f"wal-{index}"), WAL_FILE_BYTES,
                          wal_bytes_per_second / syncs_per_second,
                          syncs_per_second / writer_count, duration_seconds)
                   for index in range(writer_count)]
        for writer in writers:
            fill_file(writer.path)
        store_bytes = max(total_file_bytes - writer_count * WAL_FILE_BYTES, WAL_FILE_BYTES)
        writers.append(Writer(Path(directory, "store"), store_bytes, CHUNK_BYTES,
                              max(other_bytes_per_second / CHUNK_BYTES, 1), duration_seconds))
        with multiprocessing.Pool(len(writers)) as pool:
            results = pool.map(run_writer, writers, chunksize=1)
    return sorted(latency for latencies in results[:writer_count] for latency in latencies)
