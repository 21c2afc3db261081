// TLS to a gateway, over a connection that is open already, perhaps through a proxy.
//
// The certificate must be for the gateway's name or IP address, and from an authority that the system trusts.
// OpenSSL takes others from $SSL_CERT_FILE. No session is resumed, since that would tie two requests
// together.
#pragma once

#include "link/address.hpp"
//
#include <boost/asio/ssl/stream.hpp>
#include <boost/beast/core/tcp_stream.hpp>

namespace larkspur {

using TlsStream = boost::asio::ssl::stream<boost::beast::tcp_stream&>;

// It has yet to shake hands.
std::unique_ptr<TlsStream> tls_to(const Address& gateway, boost::beast::tcp_stream& connection);
// Empty unless the handshake failed for the certificate.
std::string certificate_trouble(TlsStream& stream);

}  // namespace larkspur
