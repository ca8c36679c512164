#include "net/credentials.h"

#include <unistd.h>

#include "common/files.h"
#include "net/tls.h"

namespace tandemkv {
namespace {

Result<std::shared_ptr<const TlsContext>> load_tls_context(const std::filesystem::path& directory) {
  const std::filesystem::path authority_path = directory / "ca.crt";
  const std::filesystem::path certificate_path = directory / "tls.crt";
  const std::filesystem::path key_path = directory / "tls.key";
  for (const auto& path : {authority_path, certificate_path, key_path}) {
    if (::access(path.c_str(), R_OK) != 0) {
      return Status{ErrorCode::Unauthorized, make_file_error("cannot read", path).message};
    }
  }
  const auto make_load_error = [](const std::filesystem::path& path) {
    return take_openssl_error(ErrorCode::Unauthorized, "cannot load " + path.native());
  };

  auto context = std::make_shared<TlsContext>();
  context->handle.reset(SSL_CTX_new(TLS_method()));
  SSL_CTX* handle = context->handle.get();
  if (handle == nullptr || SSL_CTX_load_verify_file(handle, authority_path.c_str()) != 1) {
    return make_load_error(authority_path);
  }
  if (SSL_CTX_use_certificate_chain_file(handle, certificate_path.c_str()) != 1) {
    return make_load_error(certificate_path);
  }
  if (SSL_CTX_use_PrivateKey_file(handle, key_path.c_str(), SSL_FILETYPE_PEM) != 1 ||
      SSL_CTX_check_private_key(handle) != 1) {
    return make_load_error(key_path);
  }
  if (X509_cmp_current_time(X509_get0_notAfter(SSL_CTX_get0_certificate(handle))) < 0) {
    return make_error(ErrorCode::Unauthorized, "{} has expired", certificate_path.native());
  }
  SSL_CTX_set_min_proto_version(handle, TLS1_3_VERSION);
  SSL_CTX_set_ciphersuites(
      handle, "TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384:TLS_CHACHA20_POLY1305_SHA256");
  SSL_CTX_set_verify(handle, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  // Idle connections hold no record buffers, and the other side already has the authority.
  SSL_CTX_set_mode(handle, SSL_MODE_RELEASE_BUFFERS | SSL_MODE_NO_AUTO_CHAIN);
  SSL_CTX_set_num_tickets(handle, 0);
  SSL_CTX_set_session_cache_mode(handle, SSL_SESS_CACHE_OFF);
  return std::shared_ptr<const TlsContext>(std::move(context));
}

}  // namespace

Result<Security> load_security(const ClusterConfig& config, Role role,
                               const std::filesystem::path& role_directory) {
  if (role_directory.empty() && config.credentials_directory.empty()) {
    return Security{nullptr, config.is_network_trusted};
  }
  const auto context = load_tls_context(role_directory.empty()
                                            ? std::filesystem::path(config.credentials_directory) /
                                                  get_role_name(role)
                                            : role_directory);
  if (!context.is_ok()) {
    return context.get_status();
  }
  return Security{*context, config.is_network_trusted};
}

}  // namespace tandemkv
