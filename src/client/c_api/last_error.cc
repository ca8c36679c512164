#include "client/c_api/last_error.h"

#include <cstdlib>
#include <cstring>

#include "common/check.h"
#include "tandemkv/tandemkv.h"

namespace tandemkv {
namespace {

thread_local ErrorCode last_error_code = ErrorCode::Ok;
const ThreadText last_error_message;

}  // namespace

ThreadText::ThreadText() {
  CHECK_INVARIANT(::pthread_key_create(&key_, std::free) == 0, "cannot create a pthread key");
}

const char* ThreadText::get_text() const {
  const void* const text = ::pthread_getspecific(key_);
  return text != nullptr ? static_cast<const char*>(text) : "";
}

void ThreadText::set_text(const std::string& text) const {
  std::free(::pthread_getspecific(key_));
  ::pthread_setspecific(key_, ::strdup(text.c_str()));
}

std::nullptr_t record_error(const Status& status) {
  last_error_code = status.code;
  last_error_message.set_text(status.message);
  return nullptr;
}

}  // namespace tandemkv

uint8_t tandemkv_get_last_error_code() { return static_cast<uint8_t>(tandemkv::last_error_code); }

const char* tandemkv_get_last_error_message() { return tandemkv::last_error_message.get_text(); }
