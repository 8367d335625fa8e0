// Preloaded into a program, it stands for a thread that is still using OpenSSL after the exit handlers have
// run.
#include <openssl/crypto.h>

#include <cstdio>

namespace {

[[gnu::destructor]] void use_openssl() {
  std::fputs(OPENSSL_init_crypto(OPENSSL_INIT_LOAD_CRYPTO_STRINGS, nullptr) == 1 ? "OpenSSL works\n"
                                                                                 : "OpenSSL is gone\n",
             stderr);
}

}  // namespace
