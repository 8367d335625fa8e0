// What a relay serves to operators: ledger questions, its status and the write-off of a site, over TLS on
// threads of its own. Only a holder of an operator's or a reader's credential gets in. Other relays may only
// deliver, and run errands.
#pragma once

#include <memory>

#include "ledger/service/codec.h"

namespace sidelink::ledger {

class QueryServer {
 public:
  // The functions are called from the server's threads.
  struct Options {
    Address listen;  // port 0 picks a free one
    wire::Identity identity;
    wire::Trust trust;
    std::function<Result<Answer>(const Question&)> answer;  // RelayWithLedger::answer
    std::function<std::string()> status;                    // what QueryClient::status() gets; optional
    std::function<Result<>(const WriteOff&)> write_off;     // optional
    std::function<Result<std::string>(const wire::Credential&, std::string_view)> deliver;  // optional
    // Which of those requests a relay may make although the fleet key that signed it is retired; optional.
    std::function<bool(std::string_view)> is_public{};
    // Brings the trust up to date before an operator or a reader is judged, or refuses the request; optional.
    std::function<Result<>(bool for_write_off)> catch_up{};
    std::function<bool(std::string_view)> is_for_readers{};  // which requests to `deliver`; optional
  };

  static Result<std::unique_ptr<QueryServer>> start(Options options);
  ~QueryServer();

  uint16_t port() const;
  Duration cpu_time() const;  // of its threads
  // From any thread. A revocation stops the next request, on open connections too.
  void set_trust(const wire::Trust& trust);
  void set_identity(const wire::Identity& identity);

 private:
  struct State;
  explicit QueryServer(std::unique_ptr<State> state);

  std::unique_ptr<State> state_;
};

}  // namespace sidelink::ledger
