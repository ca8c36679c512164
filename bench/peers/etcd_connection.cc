#include <arpa/inet.h>
#include <fmt/format.h>
#include <nghttp2/nghttp2.h>

#include <array>
#include <cstring>
#include <list>
#include <protozero/pbf_reader.hpp>
#include <protozero/pbf_writer.hpp>

#include "bench/peers/peer_connection.h"

namespace tandemkv::bench {
namespace {

// Field numbers of etcd's PutRequest, RangeRequest, RangeResponse and KeyValue messages.
constexpr protozero::pbf_tag_type key_tag = 1;
constexpr protozero::pbf_tag_type put_value_tag = 2;
constexpr protozero::pbf_tag_type range_serializable_tag = 7;
constexpr protozero::pbf_tag_type response_pairs_tag = 2;
constexpr protozero::pbf_tag_type pair_value_tag = 5;

// A gRPC message starts with a compression flag and a big-endian length of 4 bytes.
constexpr std::size_t message_prefix_bytes = 5;

nghttp2_nv make_header(std::string_view name, std::string_view value) {
  const auto to_bytes = [](std::string_view text) {
    return reinterpret_cast<std::uint8_t*>(const_cast<char*>(text.data()));
  };
  return {to_bytes(name), to_bytes(value), name.size(), value.size(), NGHTTP2_NV_FLAG_NONE};
}

std::string_view to_text(const std::uint8_t* bytes, std::size_t size) {
  return {reinterpret_cast<const char*>(bytes), size};
}

std::optional<std::string> parse_range_value(std::string_view response) {
  protozero::pbf_reader message(response.data(), response.size());
  if (!message.next(response_pairs_tag)) {
    return std::nullopt;
  }
  protozero::pbf_reader pair = message.get_message();
  return pair.next(pair_value_tag) ? pair.get_string() : "";
}

// etcd's Put and Range calls, as gRPC over HTTP/2.
class EtcdConnection final : public PeerConnection {
 public:
  EtcdConnection(TcpStreams& streams, const std::string& address, bool is_linearizable)
      : PeerConnection(streams, address), address_(address), is_linearizable_(is_linearizable) {
    nghttp2_session_callbacks* callbacks = nullptr;
    nghttp2_session_callbacks_new(&callbacks);
    nghttp2_session_callbacks_set_on_header_callback(callbacks, handle_header);
    nghttp2_session_callbacks_set_on_data_chunk_recv_callback(callbacks, handle_data);
    nghttp2_session_callbacks_set_on_stream_close_callback(callbacks, handle_stream_close);
    nghttp2_session_client_new(&session_, callbacks, this);
    nghttp2_session_callbacks_del(callbacks);
    nghttp2_submit_settings(session_, NGHTTP2_FLAG_NONE, nullptr, 0);
    nghttp2_session_set_local_window_size(session_, NGHTTP2_FLAG_NONE, 0, NGHTTP2_MAX_WINDOW_SIZE);
  }
  ~EtcdConnection() override { nghttp2_session_del(session_); }

  void send_command(std::string_view key, std::optional<std::string_view> value,
                    Callback callback) override {
    Call& call = calls_.emplace_front();
    call = {calls_.begin(), std::move(callback), !value, std::string(message_prefix_bytes, 0)};
    protozero::pbf_writer message(call.request);
    message.add_bytes(key_tag, key.data(), key.size());
    if (value) {
      message.add_bytes(put_value_tag, value->data(), value->size());
    } else {
      message.add_bool(range_serializable_tag, !is_linearizable_);
    }
    const std::uint32_t length = htonl(call.request.size() - message_prefix_bytes);
    std::memcpy(&call.request[1], &length, sizeof(length));
    const std::array headers = {
        make_header(":method", "POST"),
        make_header(":scheme", "http"),
        make_header(":path", value ? "/etcdserverpb.KV/Put" : "/etcdserverpb.KV/Range"),
        make_header(":authority", address_),
        make_header("content-type", "application/grpc"),
        make_header("te", "trailers")};
    const nghttp2_data_provider provider{{.ptr = &call}, read_request};
    check_result(nghttp2_submit_request(session_, nullptr, headers.data(), headers.size(),
                                        &provider, &call));
  }

  void finish_batch() override {
    const std::uint8_t* bytes = nullptr;
    while (const std::size_t size = check_result(nghttp2_session_mem_send(session_, &bytes))) {
      write_bytes(to_text(bytes, size));
    }
  }

  std::size_t handle_input(ConnectionId, std::string_view input) override {
    check_result(nghttp2_session_mem_recv(
        session_, reinterpret_cast<const std::uint8_t*>(input.data()), input.size()));
    for (Call& call : std::exchange(closed_calls_, {})) {
      if (!call.is_ok) {
        call.callback({ErrorCode::Indeterminate, call.error_message}, std::nullopt);
      } else if (call.is_read) {
        call.callback(
            {}, parse_range_value(std::string_view(call.response).substr(message_prefix_bytes)));
      } else {
        call.callback({}, std::nullopt);
      }
    }
    finish_batch();
    return input.size();
  }

 private:
  struct Call {
    std::list<Call>::iterator position;
    Callback callback;
    bool is_read = false;
    std::string request;  // The unsent rest.
    std::string response;
    bool is_ok = false;
    std::string error_message;
  };

  static std::size_t check_result(ssize_t result) {
    if (result < 0) {
      throw std::runtime_error(
          fmt::format("HTTP/2 with etcd failed: {}", nghttp2_strerror(static_cast<int>(result))));
    }
    return result;
  }

  static Call& get_call(nghttp2_session* session, std::int32_t stream) {
    return *static_cast<Call*>(nghttp2_session_get_stream_user_data(session, stream));
  }

  static ssize_t read_request(nghttp2_session*, std::int32_t, std::uint8_t* buffer,
                              std::size_t capacity, std::uint32_t* flags,
                              nghttp2_data_source* source, void*) {
    std::string& request = static_cast<Call*>(source->ptr)->request;
    const std::size_t size = request.copy(reinterpret_cast<char*>(buffer), capacity);
    if (request.erase(0, size).empty()) {
      *flags |= NGHTTP2_DATA_FLAG_EOF;
    }
    return static_cast<ssize_t>(size);
  }

  static int handle_header(nghttp2_session* session, const nghttp2_frame* frame,
                           const std::uint8_t* name, std::size_t name_size,
                           const std::uint8_t* value, std::size_t value_size, std::uint8_t, void*) {
    Call& call = get_call(session, frame->hd.stream_id);
    if (to_text(name, name_size) == "grpc-status") {
      call.is_ok = to_text(value, value_size) == "0";
    } else if (to_text(name, name_size) == "grpc-message") {
      call.error_message = to_text(value, value_size);
    }
    return 0;
  }

  static int handle_data(nghttp2_session* session, std::uint8_t, std::int32_t stream,
                         const std::uint8_t* bytes, std::size_t size, void*) {
    get_call(session, stream).response += to_text(bytes, size);
    return 0;
  }

  static int handle_stream_close(nghttp2_session* session, std::int32_t stream, std::uint32_t,
                                 void* connection) {
    auto& self = *static_cast<EtcdConnection*>(connection);
    self.closed_calls_.splice(self.closed_calls_.end(), self.calls_,
                              get_call(session, stream).position);
    return 0;
  }

  std::string address_;
  bool is_linearizable_;
  nghttp2_session* session_ = nullptr;
  std::list<Call> calls_;
  std::list<Call> closed_calls_;
};

}  // namespace

std::unique_ptr<PeerConnection> connect_to_etcd(TcpStreams& streams, const std::string& address,
                                                bool is_linearizable) {
  return std::make_unique<EtcdConnection>(streams, address, is_linearizable);
}

}  // namespace tandemkv::bench
