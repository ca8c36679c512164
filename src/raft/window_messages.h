#pragma once

// The messages of a link's SendWindow (B5). Any may be lost, duplicated or reordered.

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "wire/frame.h"
#include "wire/messages.h"

namespace tandemkv {

struct WindowProbe {
  static constexpr MessageType type = MessageType::WindowProbe;
  std::uint64_t position = 0;     // The bytes that have passed through the window before it.
  std::int64_t send_time_us = 0;  // On the monotonic clock of the window's node.

  static void visit_fields(auto& self, auto& visit) { visit(self.position, self.send_time_us); }
};

// The receiver returns the fields of a probe at once, whatever the state of its disk.
struct WindowReply {
  static constexpr MessageType type = MessageType::WindowReply;
  std::uint64_t position = 0;
  std::int64_t send_time_us = 0;
  bool is_receiver_full = false;  // Its disk is behind, so the window closes.

  static void visit_fields(auto& self, auto& visit) {
    visit(self.position, self.send_time_us);
    visit.visit_added(self.is_receiver_full);
  }
};

// A part of the payload of a frame that exceeds the window.
struct FrameFragment {
  static constexpr MessageType type = MessageType::FrameFragment;
  std::uint64_t frame_id = 0;  // Increases on a connection.
  std::uint64_t offset = 0;
  bool is_last = false;
  std::string_view bytes;

  static void visit_fields(auto& self, auto& visit) {
    visit(self.frame_id, self.offset, self.is_last, self.bytes);
  }
};

// Joins the fragments of one connection. A frame with a missing fragment is lost.
class FrameAssembler {
 public:
  // Returns the payload that fragment completes.
  std::optional<std::string> add_fragment(const FrameFragment& fragment) {
    if (fragment.frame_id > frame_id_) {
      frame_id_ = fragment.frame_id;
      payload_.clear();
    }
    if (fragment.frame_id != frame_id_ || fragment.offset != payload_.size() ||
        payload_.size() + fragment.bytes.size() > max_node_frame_bytes) {
      return std::nullopt;
    }
    payload_ += fragment.bytes;
    return fragment.is_last ? std::optional(std::exchange(payload_, {})) : std::nullopt;
  }

 private:
  std::uint64_t frame_id_ = 0;
  std::string payload_;
};

}  // namespace tandemkv
