// Ownership and errors of OpenSSL objects.
#pragma once

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <memory>
#include <string>

namespace tillerkv {

// Initializes OpenSSL, and delays `fork` while it exists. Creating and freeing objects, handshakes, and a thread's
// first call and exit take OpenSSL's global locks, which a child would inherit in the locked state. A thread may nest
// these.
class OpenSslLock {
 public:
  OpenSslLock();
  ~OpenSslLock();
  OpenSslLock(const OpenSslLock&) = delete;
  OpenSslLock& operator=(const OpenSslLock&) = delete;
};

// Must precede a thread's calls outside an OpenSslLock. It takes that lock only once.
void register_openssl_thread();

template <auto FreeObject>
struct OpenSslDeleter {
  void operator()(auto* object) const {
    const OpenSslLock lock;
    FreeObject(object);
  }
};
template <typename Object, auto FreeObject>
using OpenSslPointer = std::unique_ptr<Object, OpenSslDeleter<FreeObject>>;

using BioPointer = OpenSslPointer<BIO, BIO_free>;
using CertificatePointer = OpenSslPointer<X509, X509_free>;
using KeyPointer = OpenSslPointer<EVP_PKEY, EVP_PKEY_free>;

// Returns the reason of the thread's earliest OpenSSL error, and clears its errors.
std::string take_openssl_error();

}  // namespace tillerkv
