#include "ledger/service/query_client.h"

#include <httplib.h>
#include <netinet/tcp.h>

#include <atomic>
#include <csignal>
#include <mutex>
#include <nlohmann/json.hpp>

#include "ledger/query/read.h"
#include "ledger/service/batcher.h"
#include "ledger/service/codec.h"
#include "ledger/service/tls.h"
#include "ledger/service/uplink.h"
#include "ledger/service/voucher.h"

namespace sidelink::ledger {
namespace {

constexpr Duration kConnectTimeout = 3s;
constexpr Duration kSignOfLifeEvery = 1s;       // so a relay that pauses is given up within 5 s
constexpr int kFailureStandsFor = 4;            // times as long as it took to come
constexpr std::chrono::seconds kRounding = 2s;  // of a key's serial, an uptime and the wall clock
constexpr int kOk = 200;
constexpr int kNotFound = 404;

// A standby that has taken a relay's address over takes new connections, and resets this one once it hears of
// it.
void ask_for_signs_of_life(int socket) {
  const auto set = [&](int level, int option, int value) {
    setsockopt(socket, level, option, &value, sizeof value);
  };
  set(SOL_SOCKET, SO_KEEPALIVE, 1);
  set(IPPROTO_TCP, TCP_KEEPIDLE, kSignOfLifeEvery / 1s);
  set(IPPROTO_TCP, TCP_KEEPINTVL, kSignOfLifeEvery / 1s);
}

}  // namespace

// One query's connections, one to each site. A site that could not be reached is not waited for at each
// shard, but is tried again in time, since a long query can outlast a restart of every relay.
class QueryClient::Session {
 public:
  explicit Session(const QueryClient& client) : client_(client), certificate_(client.identity_) {
    std::signal(SIGPIPE, SIG_IGN);  // OpenSSL writes to sockets that a dying relay has closed
    for (const wire::Site& site : client.city_.sites) sites_[site.id];
    for (const wire::Site& site : client.city_.retired) sites_[site.id];
  }

  // For deliveries to one site. They hold no secret.
  Session(const QueryClient& client, SiteId site, Lapsed lapsed)
      : client_(client), certificate_(client.identity_, client.city_.trust.key_records()), lapsed_(lapsed) {
    std::signal(SIGPIPE, SIG_IGN);
    sites_[site];
  }

  Result<std::string> call(SiteId id, const std::function<httplib::Result(httplib::SSLClient&)>& request) {
    const wire::Site* site = client_.city_.find_relay(id);
    if (site == nullptr) return fail("it is not in the city file");
    Lane& lane = sites_.at(id);
    const std::scoped_lock lock(lane.calling);
    auto began = std::chrono::steady_clock::now();
    if (began < lane.next_try) return fail(lane.failure);
    const bool reused = lane.http != nullptr;
    if (!reused) open(lane, *site);
    httplib::Result response(nullptr, httplib::Error::Unknown);
    block_on([&] {
      began = std::chrono::steady_clock::now();
      response = await(lane, *site, request);
      // The relay may have closed an idle connection just as it was used again.
      if (!response && reused && std::chrono::steady_clock::now() - began < 1s)
        response = await(lane, *site, request);
    });
    if (!response) {
      lane.failure = Error{fmt::format("{} at {}", explain(response.error(), lane), to_string(site->query))};
      const auto ended = std::chrono::steady_clock::now();
      lane.next_try = ended + kFailureStandsFor * (ended - began);
      return fail(lane.failure);
    }
    lane.answered = std::chrono::steady_clock::now();
    if (response->status == kNotFound)
      return fail("it runs another release than this command; upgrade the older");
    if (response->status != kOk)
      return fail("{}", response->body.empty() ? response->reason : response->body);
    return std::move(response->body);
  }

  Result<Answer> ask(SiteId id, const Question& question) {
    const auto found = sites_.find(id);
    if (found == sites_.end()) return fail("it is not in the city file");
    Lane& lane = found->second;
    Result<Answer> answer =
        question.want == Question::Want::kPut ? put(id, question) : ask_once(id, question);
    if (answer && !answer->referral && question.outgrown &&
        ignorant_since(id) > *question.outgrown + kRounding)
      return fail(
          "it has restarted with an older city file, so the shard may have moved without its knowing; "
          "`sidelink apply` gives it yours");
    if (answer) lane.has_answered[question.shard] = !answer->referral;
    return answer;
  }

  // A reader's way to write. The answer is the first, and so that of the oldest life that took a part.
  Result<std::string> copy_to(SiteId id, const Question& write) {
    std::optional<std::string> first;
    Question part{.layout = write.layout, .shard = write.shard, .want = write.want, .epoch = write.epoch};
    for (std::span<const Row> left = write.rows; !left.empty();) {
      const std::span<const Row> rows = left.first(std::min(left.size(), kCarDaysMax));
      left = left.subspan(rows.size());
      part.rows.assign(rows.begin(), rows.end());
      const Result<std::vector<std::string>> vouchers = gather_vouchers(part);
      if (!vouchers) return fail(vouchers.error());
      for (const std::string& voucher : *vouchers) {
        Result<std::string> answer = post_to(id, kVouchedPath, voucher);
        if (!answer) return answer;
        if (!first) first = std::move(*answer);
      }
    }
    return first.value();
  }

 private:
  struct Lane {
    Batcher batcher;
    Turn calling;
    Turn putting;
    std::array<std::atomic<bool>, kShards> has_answered{};
    Turn reading_status;
    std::optional<WallTime> ignorant_since;
    Admit admit;
    const char* refusal = nullptr;  // why the credential of whoever answers was not accepted
    std::unique_ptr<httplib::SSLClient> http;
    Error failure;
    std::chrono::steady_clock::time_point next_try;
    std::chrono::steady_clock::time_point answered;
  };

  Result<Answer> ask_once(SiteId id, const Question& question) {
    const auto send_all = [&](std::span<const std::string_view> questions) { return send(id, questions); };
    return sites_.at(id)
        .batcher.ask(encode(question), send_all, question.writes(), uplink_.room())
        .and_then(decode_answer);
  }

  // Large files go one at a time, since the relay holds their pieces in memory.
  Result<Answer> put(SiteId id, Question piece) {
    const std::shared_ptr<const Bytes> file = piece.content;
    std::unique_lock lock(sites_.at(id).putting, std::defer_lock);
    if (file->size() > std::min(uplink_.room(), kWriteBytesMax)) lock.lock();
    for (ByteView left = *file;;) {
      const ByteView part = left.first(std::min({left.size(), uplink_.room(), kPieceBytesMax}));
      piece.extent = {file->size() - left.size(), file->size()};
      piece.content = std::make_shared<const Bytes>(part.begin(), part.end());
      left = left.subspan(part.size());
      if (Result<Answer> answer = ask_once(id, piece); !answer || left.empty()) return answer;
    }
  }

  // When the relay started, if its city file is older than ours.
  WallTime ignorant_since(SiteId id) {
    Lane& lane = sites_.at(id);
    const std::scoped_lock lock(lane.reading_status);
    if (!lane.ignorant_since) {
      const auto status = nlohmann::json::parse(
          call(id, [](httplib::SSLClient& http) { return http.Get(kStatusPath); }).value_or(""), nullptr,
          false);
      const auto number = [&](const char* key) {
        return status.contains(key) && status[key].is_number_unsigned() ? status[key].get<uint32_t>() : 0;
      };
      lane.ignorant_since = number("city_version") >= client_.city_.version
                                ? WallTime{}
                                : wall_time_now() - std::chrono::seconds(number("uptime_s"));
    }
    return *lane.ignorant_since;
  }

  // A large answer may take long, so it is waited for while the relay still takes new connections.
  httplib::Result await(Lane& lane, const wire::Site& site,
                        const std::function<httplib::Result(httplib::SSLClient&)>& request) const {
    if (client_.timeout_ <= kSignOfLifeEvery + kConnectTimeout) return request(*lane.http);
    std::future<httplib::Result> response = std::async(kAsideIfPossible, request, std::ref(*lane.http));
    while (response.wait_for(kSignOfLifeEvery) == std::future_status::timeout) {
      Lane probe;
      open(probe, site);
      probe.http->set_read_timeout(1ms);  // its threads may all be at work, so the handshake is enough
      const httplib::Error error = probe.http->Get("/").error();
      if (error != httplib::Error::Success && error != httplib::Error::Read) lane.http->stop();
    }
    return response.get();
  }

  std::vector<Result<std::string>> send(SiteId id, std::span<const std::string_view> questions) {
    std::string batch;
    for (const std::string_view question : questions) put_part(batch, std::string(question));
    const auto post = [&](httplib::SSLClient& http) {
      // The time that a relay allows a request runs from its last answer on that connection.
      if (batch.size() >= Uplink::kLargeBytes &&
          std::chrono::steady_clock::now() - sites_.at(id).answered > 1s)
        http.stop();
      return http.Post(kBatchPath, batch, kBodyType);
    };
    Result<std::string> reply;
    uplink_.send(batch.size(), [&] { return (reply = call(id, post)).has_value(); });
    Result<std::vector<Result<std::string>>> parts = reply.and_then(decode_parts);
    if (!parts) return {questions.size(), fail(parts.error())};
    return std::move(*parts);
  }

  Result<std::string> post_to(SiteId id, const char* path, const std::string& body) {
    return call(id, [&](httplib::SSLClient& http) { return http.Post(path, body, kBodyType); });
  }

  // The rows came from homes that have answered, so no other is waited for.
  Result<std::vector<std::string>> gather_vouchers(Question lacking) {
    std::vector<std::string> vouchers;
    std::map<RowKey, Row> vouched;
    Error cause{kOnlyReads};
    for (const auto& [home, lane] : sites_) {
      if (!lane.has_answered[lacking.shard]) continue;
      Result<std::string> voucher = post_to(home, kVouchPath, encode(lacking));
      const Result<Question> write =
          voucher.and_then([&](std::string_view body) { return open_voucher(body, client_.city_.trust); });
      if (!write) {
        cause = {fmt::format("site {} gave no copy of its rows: {}", raw(home), write.error().message)};
        continue;
      }
      vouchers.push_back(std::move(*voucher));
      for (const Row& row : write->rows) merge(vouched.try_emplace(row.key, row).first->second, row);
      std::erase_if(lacking.rows, [&](const Row& row) {
        if (!vouched.contains(row.key)) return false;
        Row held = vouched.at(row.key);
        return !merge(held, row);
      });
      if (lacking.rows.empty()) return vouchers;
    }
    return fail(cause);
  }

  static const char* refusal_of(const wire::Credential& credential, SiteId id, const wire::Trust& trust) {
    if (credential.role != wire::Role::kRelay || credential.id != raw(id) || !trust.issued(credential))
      return "something other than this fleet's relay answers";
    if (trust.accepts(credential, wall_time_now())) return nullptr;
    return "by this machine's clock its credential has expired, so it needs the list from `sidelink renew`,";
  }

  static const char* explain(httplib::Error error, const Lane& lane) {
    if (lane.refusal != nullptr) return lane.refusal;
    if (error == httplib::Error::Read || error == httplib::Error::Write) return kUnanswered;
    return "unreachable";
  }

  void open(Lane& lane, const wire::Site& site) const {
    lane.admit = [this, &lane, id = site.id](const wire::Credential& credential, const X509* shown) {
      const wire::Trust& trust = client_.city_.trust;
      const bool excused = lapsed_ == Lapsed::kServed && credential.role == wire::Role::kRelay &&
                           credential.id == raw(id) && with_keys_in(shown, trust).once_issued(credential);
      lane.refusal = excused ? nullptr : refusal_of(credential, id, trust);
      return lane.refusal == nullptr;
    };
    lane.http = std::make_unique<httplib::SSLClient>(ip_to_string(site.query), site.query.port);
    httplib::SSLClient& http = *lane.http;
    // The web's authorities have no say; the fleet's own check follows.
    http.enable_server_certificate_verification(false);
    demand_credential(*http.ssl_context(), lane.admit);
    certificate_.show_on(*http.ssl_context());
    http.set_keep_alive(true);
    http.set_tcp_nodelay(true);
    http.set_socket_options(ask_for_signs_of_life);
    http.set_connection_timeout(std::min(kConnectTimeout, client_.timeout_));
    http.set_read_timeout(client_.timeout_);
  }

  const QueryClient& client_;
  Certificate certificate_;
  Lapsed lapsed_ = Lapsed::kRefused;
  std::map<SiteId, Lane> sites_;
  Uplink uplink_;
};

QueryClient::QueryClient(wire::City city, wire::Identity operator_identity, Duration timeout)
    : city_(std::move(city)), identity_(operator_identity), timeout_(timeout) {}

Layout QueryClient::layout() const {
  Layout layout = layout_of(city_);
  layout.asks_at_once = true;
  layout.patience = {timeout_, pause_for};
  return layout;
}

AskSite QueryClient::ask() const {
  return [session = std::make_shared<Session>(*this), asker = identity_.credential](
             SiteId site, const Question& question) {
    const bool copies = asker.role == wire::Role::kReader && !question.is_about_files() &&
                        !is_open_to_reader(asker.id, question);
    return copies ? session->copy_to(site, question).and_then(decode_answer) : session->ask(site, question);
  };
}

Result<std::vector<BillLine>> QueryClient::bill(const Filter& filter, const Grouping& grouping) const {
  return read_bill(layout(), filter, grouping, ask(), kBulkThreads);
}

Result<> QueryClient::write_off(SiteId site, const WriteOff& order) const {
  const auto post = [&](httplib::SSLClient& http) {
    return http.Post(kWriteOffPath, encode(order), kBodyType);
  };
  return Session(*this).call(site, post).map([](const std::string&) {});
}

std::function<Result<std::string>(const std::string&)> QueryClient::depot(SiteId site, Lapsed lapsed) const {
  return [site, session = std::make_shared<Session>(*this, site, lapsed)](const std::string& request) {
    return session->call(
        site, [&](httplib::SSLClient& http) { return http.Post(kDeliveryPath, request, kBodyType); });
  };
}

Result<std::string> QueryClient::status(SiteId site) const {
  return Session(*this).call(site, [](httplib::SSLClient& http) { return http.Get(kStatusPath); });
}

}  // namespace sidelink::ledger
