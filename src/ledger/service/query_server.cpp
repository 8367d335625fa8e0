#include "ledger/service/query_server.h"

#include <malloc.h>

#include <mutex>
#include <ranges>

#include "base/background.h"
#include "base/parallel.h"
#include "base/quota.h"
#include "http/server.h"
#include "ledger/query/read.h"
#include "ledger/service/arrivals.h"
#include "ledger/service/codec.h"
#include "ledger/service/tls.h"
#include "ledger/service/voucher.h"

namespace sidelink::ledger {
namespace {

// Queries run at a low priority, so that a month's bill does not hold up repairs on a shared core.
constexpr int kNiceness = 10;

// Memory for an answer this large goes back to the system once the answer is sent.
constexpr int kLargeBytes = 1 << 20;

// The rest of a batch is left for its client to ask again, so that it takes no more than one question would.
constexpr size_t kBatchBytesEnough = 1 << 20;
constexpr Duration kBatchTimeEnough = 250ms;
constexpr size_t kBatchQuestionsMax = 4 * kShards;

// A batch that takes longer than this goes on with several threads.
constexpr Duration kBatchTimeAlone = 10ms;
constexpr size_t kBatchThreads = 3;

constexpr int kBadRequest = 400;
constexpr int kForbidden = 403;
constexpr int kNotFound = 404;
constexpr int kUnavailable = 503;

http::Response refuse(int status, const std::string& reason) { return {status, reason, "text/plain"}; }

Result<Question> question_from(const wire::Credential& asker, std::string_view body) {
  Result<Question> question = decode_question(body);
  if (!question || asker.role == wire::Role::kOperator) return question;
  if (asker.role == wire::Role::kRelay && !question->is_for_any_site())
    return fail("another relay may only fetch what a home needs");
  if (!is_open_to_reader(asker.id, *question)) return fail("{}", kOnlyReads);
  return question;
}

using Body = std::shared_future<Result<std::string>>;

bool is_made(const Body& body) { return body.wait_for(0s) != std::future_status::deferred; }  // or under way

// Makes the first, and then as many as are enough.
void make_enough(std::span<const Body> bodies) {
  const auto began = std::chrono::steady_clock::now();
  std::atomic<size_t> next = 0;
  std::atomic<size_t> bytes = 0;
  const auto make_for = [&](Duration span) {
    while (next == 0 || (bytes < kBatchBytesEnough && std::chrono::steady_clock::now() < began + span)) {
      const size_t index = next++;
      if (index >= bodies.size()) return;
      if (const Result<std::string>& body = bodies[index].get()) bytes += body->size();
    }
  };
  make_for(kBatchTimeAlone);
  std::ignore = for_each_index(next < bodies.size() ? kBatchThreads : 0, kBatchThreads, [&](size_t) {
    let_this_thread_wait_for_quota();
    make_for(kBatchTimeEnough);
    return Result<>();
  });
}

}  // namespace

struct QueryServer::State {
  explicit State(Options given)
      : options(std::move(given)), certificate(options.identity, options.trust.key_records()) {}

  static int show_certificate(SSL* connection, void* self) {
    auto& state = *static_cast<State*>(self);
    const std::scoped_lock lock(state.mutex);
    state.certificate.show_on(*connection);
    return 1;
  }

  wire::Trust trust() {
    const std::scoped_lock lock(mutex);
    return options.trust;
  }

  wire::Identity identity() {
    const std::scoped_lock lock(mutex);
    return options.identity;
  }

  bool may_ask(const wire::Credential& credential) {
    return (credential.role == wire::Role::kOperator || credential.role == wire::Role::kReader) &&
           trust().accepts(credential, wall_time_now());
  }

  bool may_fetch(const wire::Credential& credential) {
    return credential.role == wire::Role::kRelay && trust().accepts(credential, wall_time_now());
  }

  // A relay that was down during a rotation can learn of the new key only from those that it has signed.
  bool may_deliver(const wire::Credential& credential, const X509* shown) {
    return options.deliver &&
           (credential.role == wire::Role::kOperator || credential.role == wire::Role::kRelay) &&
           with_keys_in(shown, trust()).accepts(credential, wall_time_now());
  }

  // One that has missed a whole rotation may only read, since a thief of the retired key can pass for it.
  bool may_catch_up(const wire::Credential& credential) {
    return options.is_public && credential.role == wire::Role::kRelay && trust().once_issued(credential);
  }

  http::Response answer(const http::Request& request) {
    // A connection can outlive its credential.
    const auto credential = credential_in(request.certificate);
    if (credential && request.path == kDeliveryPath &&
        (may_deliver(*credential, request.certificate) ||
         (options.is_for_readers && options.is_for_readers(request.body) && may_ask(*credential)) ||
         (may_catch_up(*credential) && options.is_public(request.body)))) {
      Result<std::string> reply = options.deliver(*credential, request.body);
      if (!reply) return refuse(kBadRequest, reply.error().message);
      return {.body = std::move(*reply), .type = kBodyType};
    }
    if (credential && request.method == "POST" && request.path == kBatchPath && may_fetch(*credential))
      return answer_batch(*credential, request.body);
    const Result<> current = options.catch_up ? options.catch_up(request.path == kWriteOffPath) : Result<>();
    if (!credential || !may_ask(*credential)) return refuse(kForbidden, "the credential is no longer valid");
    if (!current) return refuse(kUnavailable, current.error().message);
    if (request.path == kDeliveryPath && credential->role == wire::Role::kReader)
      return refuse(kForbidden, kOnlyReads);
    if (request.method == "GET" && request.path == kStatusPath)
      return {.body = options.status ? options.status() : "{}"};
    if (request.method == "POST" && request.path == kWriteOffPath && options.write_off) {
      if (credential->role != wire::Role::kOperator) return refuse(kForbidden, kOnlyReads);
      const Result<> done = decode_write_off(request.body).and_then(options.write_off);
      return done ? http::Response{} : refuse(kBadRequest, done.error().message);
    }
    if (request.method == "POST" && request.path == kBatchPath)
      return answer_batch(*credential, request.body);
    const bool vouching = request.path == kVouchPath;
    const bool vouched = request.path == kVouchedPath;
    if (request.method != "POST" || (!vouching && !vouched))
      return refuse(kNotFound, "there is no such path");
    const Result<Question> question =
        vouched ? open_voucher(request.body, trust()) : decode_question(request.body);
    if (!question) return refuse(kBadRequest, question.error().message);
    Result<std::string> body =
        vouching ? make_voucher(*question, identity(), options.answer) : body_for(*question);
    if (!body) return refuse(kUnavailable, body.error().message);
    return {.body = std::move(*body), .type = kBodyType};
  }

  http::Response answer_batch(const wire::Credential& asker, std::string_view batch) {
    const Result<std::vector<Result<std::string>>> parts = decode_parts(batch);
    if (!parts) return refuse(kBadRequest, parts.error().message);
    // The writes go first and side by side, so that one sync carries them all.
    std::vector<Body> bodies;
    size_t write_count = 0;
    for (const Result<std::string>& part :
         std::span(*parts).first(std::min(parts->size(), kBatchQuestionsMax))) {
      Result<Question> question =
          part.and_then([&](std::string_view body) { return question_from(asker, body); });
      const bool writes = question && question->writes();
      if (writes && ++write_count > kShards) break;
      bodies.push_back(std::async(
          writes ? kAsideIfPossible : std::launch::deferred, [this, question = std::move(question)] {
            return question.and_then([&](const Question& each) { return body_for(each); });
          }));
    }
    for (const Body& body : bodies) {
      if (is_made(body)) body.wait();
    }
    make_enough(bodies);
    std::string reply;
    for (const Body& body : bodies | std::views::take_while(is_made)) put_part(reply, body.get());
    return {.body = std::move(reply), .type = kBodyType};
  }

  Result<std::string> body_for(Question question) {
    if (question.want == Question::Want::kPut) {
      const Result<bool> whole = arrivals.join(
          question,
          Instant{std::chrono::duration_cast<Duration>(std::chrono::steady_clock::now().time_since_epoch())});
      if (whole != true) return whole.map([](bool) { return encode(Answer{}); });
    }
    Result<std::string> body = options.answer(question).map([](const Answer& made) { return encode(made); });
    if (body && body->size() >= kLargeBytes && !question.is_about_files()) malloc_trim(0);
    return body;
  }

  std::mutex mutex;  // guards the trust, the identity and the certificate
  Options options;
  Certificate certificate;
  Arrivals arrivals;
  const Admit admit = [this](const wire::Credential& credential, const X509* shown) {
    return may_ask(credential) || may_fetch(credential) || may_deliver(credential, shown) ||
           may_catch_up(credential);
  };
  std::unique_ptr<http::Server> server;
};

Result<std::unique_ptr<QueryServer>> QueryServer::start(Options options) {
  // Left to itself, the allocator raises both after a large answer, and then keeps up to 64 MB for each
  // thread.
  mallopt(M_MMAP_THRESHOLD, kLargeBytes);
  mallopt(M_TRIM_THRESHOLD, 4 * kLargeBytes);
  auto state = std::make_unique<State>(std::move(options));
  State& shared = *state;
  const auto set_up_tls = [&shared](SSL_CTX& context) {
    demand_credential(context, shared.admit);
    SSL_CTX_set_cert_cb(&context, State::show_certificate, &shared);
  };
  auto server = http::Server::open(
      {.listen = shared.options.listen,
       .body_bytes_max = kQuestionBytesMax + kPieceBytesMax,
       .answer = [&shared](const http::Request& request) { return shared.answer(request); },
       .refuse = refuse,
       .set_up_tls = set_up_tls,
       .on_thread_start =
           [] {
             run_in_background("ledger-query", kNiceness);
             let_this_thread_wait_for_quota();
           }});
  if (!server) return fail("cannot listen for ledger queries on {}", server.error().message);
  shared.server = std::move(*server);
  return std::unique_ptr<QueryServer>(new QueryServer(std::move(state)));
}

QueryServer::QueryServer(std::unique_ptr<State> state) : state_(std::move(state)) {}
QueryServer::~QueryServer() = default;

uint16_t QueryServer::port() const { return state_->server->address().port; }

Duration QueryServer::cpu_time() const { return state_->server->cpu_time(); }

void QueryServer::set_trust(const wire::Trust& trust) {
  const std::scoped_lock lock(state_->mutex);
  if (trust.key_records() != state_->options.trust.key_records())
    state_->certificate = Certificate(state_->options.identity, trust.key_records());
  state_->options.trust = trust;
}

void QueryServer::set_identity(const wire::Identity& identity) {
  const std::scoped_lock lock(state_->mutex);
  state_->options.identity = identity;
  state_->certificate = Certificate(identity, state_->options.trust.key_records());
}

}  // namespace sidelink::ledger
