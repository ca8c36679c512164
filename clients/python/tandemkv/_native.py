"""Declarations of include/tandemkv/tandemkv.h. A TandemkvBytes appears as a pointer and a size."""

import ctypes
import os
import struct
from ctypes import (
    POINTER, Structure, c_bool, c_char_p, c_int, c_int64, c_size_t, c_uint8, c_uint32, c_uint64,
    c_void_p,
)
from pathlib import Path
from typing import Any

EVENT_REPLY = 0
EVENT_LOST_WRITES = 1
EVENT_RESOLVED = 2
EVENT_WARNING = 3
EVENT_NOTIFICATIONS = 4

# Output structures are unpacked with struct, which is faster than reading ctypes attributes.
BYTES_LAYOUT = struct.Struct("PN")
FIELD_LAYOUT = struct.Struct("PNPNPN")
RESULT_LAYOUT = struct.Struct("PNPNPN?I0P")
ITEM_LAYOUT = struct.Struct("PNdq")
EVENT_LAYOUT = struct.Struct("BB??QQQPNPNNPNQ")
CHANGE_LAYOUT = struct.Struct("BPNPNqd")
NOTIFICATION_LAYOUT = struct.Struct("BBPNPNQPN")


class NativeOptions(Structure):
    _fields_ = [("default_timeout_ms", c_int64), ("max_pending_request_count", c_size_t),
                ("credentials_directory", c_char_p), ("skip_witnesses", c_bool),
                ("report_outcomes", c_bool), ("defers_delivery", c_bool)]


class NativeExtendedOptions(Structure):
    _fields_ = [("slow_request_threshold_us", c_int64), ("batch_interval_us", c_int64),
                ("report_warnings", c_bool), ("uses_reserved_connections", c_bool)]


class NativeOperation(Structure):
    _fields_ = [("kind", c_uint8), ("key", c_char_p), ("key_size", c_size_t),
                ("field", c_char_p), ("field_size", c_size_t), ("value", c_char_p),
                ("value_size", c_size_t), ("integer", c_int64), ("skip_count", c_uint32)]


class NativeRequest(Structure):
    _fields_ = [("operations", POINTER(NativeOperation)), ("operation_count", c_size_t),
                ("is_causal", c_bool), ("timeout_ms", c_int64), ("decider", c_char_p),
                ("decider_size", c_size_t)]


class NativeIdempotencyKey(Structure):
    _fields_ = [("key", c_char_p), ("key_size", c_size_t), ("time_to_live_ms", c_int64)]


_LIBRARY_PATH = os.environ.get("TANDEMKV_LIBRARY") or str(
    Path(__file__).with_name("libtandemkv.so"))
_LIBRARY = ctypes.CDLL(_LIBRARY_PATH)


def _bind_function(name: str, result_type: Any, *argument_types: Any, blocks: bool = False) -> Any:
    """Return the C function tandemkv_<name>, which releases the GIL only if it blocks."""
    make_prototype: Any = ctypes.CFUNCTYPE if blocks else ctypes.PYFUNCTYPE
    try:
        return make_prototype(result_type, *argument_types)((f"tandemkv_{name}", _LIBRARY))
    except AttributeError:
        raise ImportError(f"the library {_LIBRARY_PATH} lacks tandemkv_{name}; use the "
                          "libtandemkv.so of this package's release") from None


get_last_error_code = _bind_function("get_last_error_code", c_uint8)
get_last_error_message = _bind_function("get_last_error_message", c_char_p)
open_client = _bind_function("open_extended_client", c_void_p, c_char_p, POINTER(NativeOptions),
                             POINTER(NativeExtendedOptions), blocks=True)
close_client = _bind_function("close_client", None, c_void_p, blocks=True)
close_client_at_exit = _bind_function("close_client_at_exit", None, c_void_p)
free_client = _bind_function("free_client", None, c_void_p, blocks=True)
format_metrics = _bind_function("format_metrics", c_char_p, c_void_p, blocks=True)
take_event = _bind_function("take_event", c_void_p, c_void_p, c_int64)
take_matching_event = _bind_function(
    "take_matching_event", c_void_p, c_void_p, c_uint64, c_int64, blocks=True)
get_event_descriptor = _bind_function("get_event_descriptor", c_int, c_void_p)
get_items = _bind_function("get_items", c_void_p, c_void_p, c_size_t)
free_event = _bind_function("free_event", None, c_void_p)
open_session = _bind_function("open_session", c_void_p, c_void_p, c_char_p)
get_session_id = _bind_function("get_session_id", c_uint64, c_void_p)
free_session = _bind_function("free_session", None, c_void_p)
submit_request = _bind_function(
    "submit_idempotent_request", c_uint64, c_void_p, POINTER(NativeRequest),
    POINTER(NativeIdempotencyKey), c_uint64)
submit_flush = _bind_function("submit_flush", c_uint64, c_void_p, c_uint64)
submit_export = _bind_function("submit_export", c_uint64, c_void_p, c_uint64)
acknowledge_reply = _bind_function("acknowledge_reply", None, c_void_p, c_uint64)
subscribe_key = _bind_function("subscribe_key", c_void_p, c_void_p, c_char_p, c_size_t, c_uint64)
take_notification = _bind_function("take_notification", c_void_p, c_void_p, c_int64, blocks=True)
close_subscription = _bind_function("close_subscription", None, c_void_p)
free_subscription = _bind_function("free_subscription", None, c_void_p)
free_notification = _bind_function("free_notification", None, c_void_p)
