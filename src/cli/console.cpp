// `sidelink console`: serves a page and a read-only API about the whole fleet.
#include "console/console.h"

#include <absl/strings/ascii.h>
#include <openssl/err.h>

#include <csignal>

#include "base/file.h"
#include "cli/command.h"
#include "cli/console_sources.h"

namespace sidelink::cli {
namespace {

constexpr size_t kTokenBytesMin = 20;
constexpr size_t kTokenBytesMax = 1000;
constexpr size_t kThreads = 8;

struct Options {
  std::string city = "city.toml";
  std::string identity = "reader-1.key";
  std::string listen = "127.0.0.1:9750";
  std::string token_file;
  std::string certificate;
  std::string key;
};

Result<std::optional<std::string>> load_token(const std::string& path) {
  if (path.empty()) return std::nullopt;
  Result<std::string> token = read_text_file(path, kTokenBytesMax);
  if (!token) return fail(token.error());
  absl::StripAsciiWhitespace(&*token);
  if (token->size() < kTokenBytesMin || !std::ranges::all_of(*token, absl::ascii_isgraph))
    return fail("{}: a token is one word of at least {} ASCII characters; `openssl rand -hex 16` makes one",
                path, kTokenBytesMin);
  return *token;
}

Result<> use_certificate(SSL_CTX& context, const Options& options) {
  const auto cause = [] {
    const char* reason = ERR_reason_error_string(ERR_get_error());
    return reason != nullptr ? reason : "it cannot be read";
  };
  SSL_CTX_set_min_proto_version(&context, TLS1_2_VERSION);
  if (SSL_CTX_use_certificate_chain_file(&context, options.certificate.c_str()) != 1)
    return fail("{}: is no certificate in PEM: {}", options.certificate, cause());
  if (SSL_CTX_use_PrivateKey_file(&context, options.key.c_str(), SSL_FILETYPE_PEM) != 1 ||
      SSL_CTX_check_private_key(&context) != 1)
    return fail("{}: is not that certificate's key in PEM: {}", options.key, cause());
  return {};
}

Result<int> run(const Options& options) {
  const Result<Address> listen = parse_address(options.listen);
  if (!listen) return fail("--listen: {}", listen.error().message);
  const bool has_tls = !options.certificate.empty();
  if (!is_loopback(*listen) && (options.token_file.empty() || !has_tls))
    return fail(
        "the console shows where each car has been, so beyond loopback it needs --token-file, --tls-cert and "
        "--tls-key");
  const Result<std::optional<std::string>> token = load_token(options.token_file);
  if (!token) return fail(token.error());
  const Result<console::Sources> sources = console_sources(options.city, options.identity);
  if (!sources) return fail(sources.error());

  sigset_t stops;
  sigemptyset(&stops);
  for (const int each : {SIGINT, SIGTERM}) sigaddset(&stops, each);
  pthread_sigmask(SIG_BLOCK, &stops, nullptr);
  for (const int each : {SIGPIPE, SIGHUP}) std::signal(each, SIG_IGN);
  console::Console console(*sources, *token);
  http::Server::Options serving{
      .listen = *listen,
      .body_bytes_max = http::kHeaderBytesMax,  // so that a POST is told why it is refused
      .threads = kThreads,
      .answer = [&](const http::Request& request) { return console.answer(request); },
      .refuse = console::Console::refuse};
  Result<> certified;
  if (has_tls) serving.set_up_tls = [&](SSL_CTX& context) { certified = use_certificate(context, options); };
  auto server = http::Server::open(std::move(serving));
  if (!certified) return fail(certified.error());
  if (!server) return fail("cannot listen on {}", server.error().message);
  console.watcher().start();
  fmt::print("The console is at {}://{}/\n", has_tls ? "https" : "http", to_string((*server)->address()));
  std::fflush(stdout);
  int received = 0;
  sigwait(&stops, &received);
  server->reset();
  std::_Exit(kExitOk);  // a reading can take minutes, and leaves nothing half done
}

Action define(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  app.add_option("--city", options->city, "The city file")->capture_default_str();
  app.add_option("--identity", options->identity, "A reader's identity file")->capture_default_str();
  app.add_option("--listen", options->listen, "IP:PORT. Beyond loopback it needs a token and TLS")
      ->capture_default_str();
  app.add_option("--token-file", options->token_file, "A file with the token that every request must give")
      ->check(CLI::ExistingFile);
  CLI::Option* certificate =
      app.add_option("--tls-cert", options->certificate, "A certificate with its chain, in PEM")
          ->check(CLI::ExistingFile);
  certificate->needs(app.add_option("--tls-key", options->key, "Its key, in PEM")
                         ->check(CLI::ExistingFile)
                         ->needs(certificate));
  return [options] { return run(*options); };
}

const Registration kRegistration({"console",
                                  "Serve a page and a read-only API about the fleet's sites, cars and bill",
                                  "sidelink console --city fleet/city.toml --identity fleet/reader-1.key",
                                  define});

}  // namespace
}  // namespace sidelink::cli
