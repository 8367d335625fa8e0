#include "base/detached.h"

#include <openssl/crypto.h>

namespace sidelink {

CryptoUser::~CryptoUser() { OPENSSL_thread_stop(); }

}  // namespace sidelink
