// Ownership and errors of OpenSSL objects.
#pragma once

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <memory>
#include <mutex>
#include <string>

namespace tillerkv {

template <typename Object, auto FreeObject>
using OpenSslPointer = std::unique_ptr<Object, std::integral_constant<decltype(FreeObject), FreeObject>>;

using BioPointer = OpenSslPointer<BIO, BIO_free>;
using CertificatePointer = OpenSslPointer<X509, X509_free>;
using KeyPointer = OpenSslPointer<EVP_PKEY, EVP_PKEY_free>;

// Returns the reason of the thread's earliest OpenSSL error, and clears its errors.
std::string take_openssl_error();

// Initializes OpenSSL, and delays `fork` while the result exists. Loading credentials and handshakes take OpenSSL's
// global locks, which a child would inherit in the locked state.
std::unique_lock<std::mutex> lock_openssl();

}  // namespace tillerkv
