"""Gives single processes a wrong wall clock, through libfaketime."""

import glob
import unittest.mock

from cluster_fixtures import BIN_DIRECTORY


def shift_clocks(environment, offset_path, shifts_monotonic_clock=False):
    """Processes that start with environment add the offset in the file, such as "+25h".

    They read the file whenever they read the clock, so set_offset makes their clocks jump.
    Returns a context manager that restores environment.
    """
    libraries = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    assert libraries, "libfaketime is missing; run scripts/install-packages test"
    # libfaketime allocates while it holds a lock, and mimalloc reads the monotonic clock, which
    # would deadlock. Preloading the standard libraries selects their allocator.
    allocators = " libc.so.6 libstdc++.so.6" if shifts_monotonic_clock else ""
    preload = libraries[0] + allocators
    sanitizer_options = environment.get("ASAN_OPTIONS", "") + ":verify_asan_link_order=0"
    return unittest.mock.patch.dict(
        environment, LD_PRELOAD=preload, FAKETIME_TIMESTAMP_FILE=str(offset_path),
        FAKETIME_NO_CACHE="1", FAKETIME_FORCE_MONOTONIC_FIX="0", ASAN_OPTIONS=sanitizer_options,
        FAKETIME_DONT_FAKE_MONOTONIC="0" if shifts_monotonic_clock else "1")


def report_clock_error(environment, max_error_seconds):
    """The kernel reports this error to processes that start with environment. 16 means no NTP.

    Returns a context manager that restores environment.
    """
    return unittest.mock.patch.dict(
        environment, LD_PRELOAD=str(BIN_DIRECTORY.parent / "lib" / "libkernel_clock.so"),
        KERNEL_CLOCK_MAX_ERROR_US=str(int(max_error_seconds * 1e6)),
        ASAN_OPTIONS=environment.get("ASAN_OPTIONS", "") + ":verify_asan_link_order=0")


def set_offset(offset_path, offset):
    """Replaces the file atomically, and returns its path."""
    temporary_path = offset_path.with_suffix(".new")
    temporary_path.write_text(offset)
    return temporary_path.replace(offset_path)
