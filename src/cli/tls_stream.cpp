#include "cli/tls_stream.hpp"

#include <sys/auxv.h>

namespace larkspur {
namespace {

boost::asio::ssl::context verifying_context() {
  // The host's openssl.cnf may name modules, which a static program can't load.
  if (getauxval(AT_BASE) == 0) OPENSSL_init_ssl(OPENSSL_INIT_NO_LOAD_CONFIG, nullptr);
  boost::asio::ssl::context context(boost::asio::ssl::context::tls_client);
  context.set_options(boost::asio::ssl::context::no_tlsv1 | boost::asio::ssl::context::no_tlsv1_1);
  context.set_default_verify_paths();
  context.set_verify_mode(boost::asio::ssl::verify_peer);
  return context;
}

}  // namespace

std::unique_ptr<TlsStream> tls_to(const Address& gateway, boost::beast::tcp_stream& connection) {
  static boost::asio::ssl::context context = verifying_context();
  auto stream = std::make_unique<TlsStream>(connection, context);
  SSL* session = stream->native_handle();
  std::string host = gateway.host;
  if (host.ends_with('.')) host.pop_back();
  const bool is_named =
      gateway.literal()
          ? X509_VERIFY_PARAM_set1_ip_asc(SSL_get0_param(session), host.c_str()) == 1
          : SSL_set1_host(session, host.c_str()) == 1 && SSL_set_tlsext_host_name(session, host.data()) == 1;
  if (!is_named) throw std::invalid_argument("no certificate can have the name " + host);
  return stream;
}

std::string certificate_trouble(TlsStream& stream) {
  const long result = SSL_get_verify_result(stream.native_handle());
  return result == X509_V_OK ? "" : std::string("bad certificate: ") + X509_verify_cert_error_string(result);
}

}  // namespace larkspur
