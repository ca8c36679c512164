#pragma once

#include <pthread.h>

#include <cstddef>
#include <string>

#include "tandemkv/status.h"

namespace tandemkv {

// One string per thread. Unlike a thread_local std::string, it is still usable in an exit handler.
class ThreadText {
 public:
  ThreadText();

  [[nodiscard]] const char* get_text() const;
  void set_text(const std::string& text) const;

 private:
  pthread_key_t key_{};
};

// Stores status for tandemkv_get_last_error_code and tandemkv_get_last_error_message.
std::nullptr_t record_error(const Status& status);

}  // namespace tandemkv
