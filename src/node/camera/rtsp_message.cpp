#include "node/camera/rtsp_message.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <openssl/evp.h>

#include "base/number.h"
#include "base/random.h"

namespace sidelink::node {
namespace {

constexpr std::string_view kScheme = "rtsp://";

bool is_absolute(const std::string& url) { return absl::StartsWithIgnoreCase(url, kScheme.data()); }

// The part of a whole address before its path.
std::string origin_of(const std::string& url) {
  return url.substr(0, url.find_first_of("/?", kScheme.size()));
}

std::string percent_decoded(const std::string& text) {
  std::string plain;
  for (size_t i = 0; i < text.size(); ++i) {
    const bool escape = text[i] == '%' && i + 2 < text.size() && absl::ascii_isxdigit(text[i + 1]) &&
                        absl::ascii_isxdigit(text[i + 2]);
    plain += escape ? absl::HexStringToBytes(text.substr(i + 1, 2)) : text.substr(i, 1);
    i += escape ? 2 : 0;
  }
  return plain;
}

std::string hex_digest(const EVP_MD* method, const std::string& text) {
  std::string digest(EVP_MD_get_size(method), '\0');
  EVP_Digest(text.data(), text.size(), reinterpret_cast<uint8_t*>(digest.data()), nullptr, method, nullptr);
  return absl::BytesToHexString(digest);
}

std::optional<std::string> answer_digest(const std::string& challenge, const RtspAddress& address,
                                         std::string_view method, const std::string& url, uint32_t count) {
  const std::string algorithm = absl::AsciiStrToUpper(parameter_of(challenge, "algorithm"));
  if (!algorithm.empty() && algorithm != "MD5" && algorithm != "SHA-256") return std::nullopt;
  const auto hash = [digest = algorithm == "SHA-256" ? EVP_sha256() : EVP_md5()](const std::string& text) {
    return hex_digest(digest, text);
  };
  const std::string realm = parameter_of(challenge, "realm");
  std::string nonces = parameter_of(challenge, "nonce");
  std::string answer = fmt::format(R"(Digest username="{}", realm="{}", nonce="{}", uri="{}")", address.user,
                                   realm, nonces, url);
  if (!parameter_of(challenge, "qop").empty()) {
    const uint64_t own = SystemEntropy().next();
    nonces += fmt::format(":{:08x}:{:016x}:auth", count, own);
    answer += fmt::format(R"(, qop=auth, nc={:08x}, cnonce="{:016x}")", count, own);
  }
  if (!algorithm.empty()) answer += ", algorithm=" + algorithm;
  if (const std::string opaque = parameter_of(challenge, "opaque"); !opaque.empty())
    answer += fmt::format(R"(, opaque="{}")", opaque);
  const std::string secret = hash(fmt::format("{}:{}:{}", address.user, realm, address.password));
  const std::string request = hash(fmt::format("{}:{}", method, url));
  return fmt::format(R"({}, response="{}")", answer, hash(fmt::format("{}:{}:{}", secret, nonces, request)));
}

}  // namespace

Result<RtspAddress> parse_rtsp_address(const std::string& text) {
  if (!is_absolute(text)) return fail("an address must start with {}", kScheme);
  std::string rest = text.substr(kScheme.size());
  RtspAddress address{.port = "554"};
  if (const size_t at = rest.rfind('@', rest.find('/')); at != std::string::npos) {
    const std::pair<std::string, std::string> pair =
        absl::StrSplit(rest.substr(0, at), absl::MaxSplits(':', 1));
    address.user = percent_decoded(pair.first);
    address.password = percent_decoded(pair.second);
    rest.erase(0, at + 1);
  }
  address.url = std::string(kScheme) + rest;
  if (std::ranges::any_of(address.url + address.user, [](unsigned char letter) { return letter < ' '; }))
    return fail("an address cannot hold control characters");
  address.host = rest.substr(0, rest.find_first_of("/?"));
  if (const size_t colon = address.host.rfind(':');
      colon != std::string::npos && !address.host.ends_with(']')) {
    address.port = address.host.substr(colon + 1);
    address.host.erase(colon);
  }
  std::erase_if(address.host, [](char letter) { return letter == '[' || letter == ']'; });
  if (address.host.empty() || !parse_number<uint16_t>(address.port))
    return fail("an address must be rtsp://user:password@host:port/path, with %2F for a / in the password");
  return address;
}

std::string resolve_base(const std::string& url, const std::string& base) {
  if (base.empty()) return url;
  if (is_absolute(base)) return base;
  return (base.starts_with('/') ? origin_of(url) : std::string(kScheme)) + base;
}

// Cameras expect a control to be appended, query and all, and not resolved as a web link would be. One that
// starts with a slash may give the whole path, or only the part to append.
std::string join_url(const std::string& base, const std::string& control) {
  if (control.empty() || control == "*") return base;
  if (is_absolute(control)) return control;
  const std::string stem = base.ends_with('/') ? base : base + "/";
  if (!control.starts_with('/')) return stem + control;
  const std::string from_root = origin_of(base) + control;
  return from_root.starts_with(stem) ? from_root : stem + control.substr(1);
}

std::string RtspMessage::header(std::string_view name) const {
  for (const auto& [key, value] : headers)
    if (key == name) return value;
  return "";
}

bool may_begin_message(std::string_view text) {
  constexpr std::array<std::string_view, 7> kStarts{
      "RTSP/1.", "OPTIONS ", "GET_PARAMETER ", "SET_PARAMETER ", "ANNOUNCE ", "REDIRECT ", "TEARDOWN "};
  return std::ranges::any_of(
      kStarts, [text](std::string_view start) { return text.starts_with(start) || start.starts_with(text); });
}

Result<std::optional<RtspMessage>> parse_rtsp_message(std::string_view text) {
  RtspMessage message;
  for (size_t end = 0; (end = text.find('\n', message.size)) < RtspMessage::kBytesMax;) {
    std::string line(text.substr(message.size, end - message.size));
    absl::StripAsciiWhitespace(&line);
    message.size = end + 1;
    if (message.first_line.empty()) {
      if (!absl::StrContains(line, "RTSP/")) return fail("the camera's answer is not RTSP");
      message.first_line = line;
      if (line.starts_with("RTSP/1.0 ")) message.status = parse_number<int>(line.substr(9, 3)).value_or(0);
    } else if (!line.empty()) {
      const std::pair<std::string, std::string> pair = absl::StrSplit(line, absl::MaxSplits(':', 1));
      message.headers.emplace_back(absl::AsciiStrToLower(pair.first),
                                   absl::StripAsciiWhitespace(pair.second));
    } else {
      const size_t length = parse_number<size_t>(message.header("content-length")).value_or(0);
      if (length > RtspMessage::kBytesMax)
        return fail("the camera's answer is over {} bytes", RtspMessage::kBytesMax);
      if (text.size() < message.size + length) return std::nullopt;
      message.body = text.substr(message.size, length);
      message.size += length;
      return message;
    }
  }
  if (text.size() >= RtspMessage::kBytesMax)
    return fail("the camera's answer is over {} bytes", RtspMessage::kBytesMax);
  return std::nullopt;
}

std::string parameter_of(const std::string& list, std::string_view key) {
  const std::string lower = absl::AsciiStrToLower(list);
  for (size_t at = 0; (at = lower.find(fmt::format("{}=", key), at)) != std::string::npos; ++at) {
    if (at > 0 && absl::ascii_isalpha(lower[at - 1])) continue;
    at += key.size() + 1;
    const bool quoted = list[at] == '"';
    at += quoted ? 1 : 0;
    return list.substr(at, list.find_first_of(quoted ? "\"" : ",; ", at) - at);
  }
  return "";
}

// Digest keeps the password off the wire, so it is preferred.
Result<std::string> authorise(const RtspMessage& refusal, const RtspAddress& address, std::string_view method,
                              const std::string& url, uint32_t count) {
  bool basic = false;
  for (const auto& [name, challenge] : refusal.headers) {
    if (name != "www-authenticate") continue;
    basic = basic || absl::StartsWithIgnoreCase(challenge, "basic");
    if (!absl::StartsWithIgnoreCase(challenge, "digest")) continue;
    if (std::optional<std::string> answer = answer_digest(challenge, address, method, url, count))
      return *answer;
  }
  if (basic) return "Basic " + absl::Base64Escape(address.user + ":" + address.password);
  return fail("the camera answers 401, and asks for neither a Basic nor a Digest password");
}

}  // namespace sidelink::node
