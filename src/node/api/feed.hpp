// What the pool's feeds and GET /v1/events share: a list that grows, read as a JSON page or as a live stream
// of server-sent events.
//
// A reader is only a cursor into the store. Items are read a few dozen at a time, when its socket has room,
// so a reader costs the same little memory however slow it is and however much it asks for.
#pragma once

#include "larkspur/chain.hpp"
#include "link/clock.hpp"
#include "node/http/http.hpp"

namespace larkspur {

// After this a reader is told what there is, since the disk may never answer.
inline constexpr Duration kLongestWaitForSync = std::chrono::milliseconds(500);

struct FeedQuery {
  bool live = false;
  std::optional<std::string_view> after;  // a view into the request; in a stream, Last-Event-ID comes first
  std::size_t limit = 1000;
  std::optional<Recipient> payee;
  // Also lists what is settled or set aside. That gain was not measured. Off, since most readers want only
  // open payments. Turn it on to see what was settled while the reader was away. journal/settlement.md
  bool settled = false;
  bool hex = true;
  bool terms = true;

  static tl::expected<FeedQuery, BadField> parse(const HttpRequest& request);
};

// Appends the chain's own members, and the expiry.
void append_terms(const Chain& chain, const RawTx& raw, std::string& out);
// Appends `,"NAME":[...]`.
void append_ids(std::string_view name, std::span<const TxId> ids, std::string& out);

// Pages in progress and streams together. Each holds at most about 140 KiB, and the first eight about 1 MiB.
class FeedReaders {
 public:
  // While the pool `is_between_branches`, it may show a payment as open that both have confirmed.
  explicit FeedReaders(
      std::size_t most, std::function<bool()> is_between_branches = [] { return false; })
      : most_(most), is_between_branches_(std::move(is_between_branches)) {}

  std::optional<HttpResponse> refusal() const;

 private:
  friend class FeedReader;
  std::size_t most_;
  std::function<bool()> is_between_branches_;
  std::size_t count_ = 0;
};

class FeedReader : public BodySource {
 public:
  static HttpResponse respond(std::unique_ptr<FeedReader> reader);

  ~FeedReader() override { --readers_.count_; }
  Next produce(std::string& out) final;

 protected:
  // A page is `{"LIST": [...], "next_after": ...}`.
  FeedReader(FeedReaders& readers, const FeedQuery& query, std::string_view list);

  // Adds up to `most` items, which is at least 1. Returns `kMore` if there are more, `kLater` if a page
  // should wait for the disk, `kRefused` if it has no items and can't wait any more, and otherwise `kDone`.
  virtual Next step(std::size_t most, std::string& out) = 0;
  // Whether a page that has waited for `kLongestWaitForSync` may end with what it has.
  virtual bool may_end_early() const { return true; }
  // Until this is true, not even a stream's head is sent, so `step` may still refuse a stream.
  virtual bool may_begin() const { return true; }
  // Whether its items come from the pool's fates.
  virtual bool reads_fates() const { return true; }
  // If so, a stream ends.
  virtual bool has_ended() const { return false; }
  // As JSON.
  virtual std::string next_after() const = 0;
  // Appends any further members of a page.
  virtual void end_page(std::string& /*out*/) {}

  bool live() const { return live_; }
  // An item's JSON goes between these two.
  void begin_item(std::string_view id, std::string& out);
  void end_item(std::string& out) const;

 private:
  bool waits_for_fork() const { return reads_fates() && readers_.is_between_branches_(); }
  Next finish_page(Next next, std::string& out);

  FeedReaders& readers_;
  bool live_;
  std::size_t left_;
  std::string held_;  // the start of a page, while it waits for the disk
  bool needs_comma_ = false;
  Time give_up_at_ = monotonic_time() + kLongestWaitForSync;
  Time last_output_ = kLongAgo;
};

}  // namespace larkspur
