// What only a gateway reads: a proxy's word for its caller, and searches of the published lists.
#include <boost/json.hpp>

#include "fuzz/input.hpp"
#include "node/gateway/prefix_search.hpp"
#include "node/http/callers.hpp"
#include "node/http/message_heads.hpp"
#include "tests/relay/naive_pool.hpp"

namespace larkspur::fuzz {
namespace {

struct Published {
  Published() {
    for (const RawTx& raw : testing::payments(0, 300)) {
      pool.append(Transaction::checked_earlier(raw), false);
      if (pool.end() % 3 == 0) bulletin.note_end();
      bulletin.work(Time{});
    }
  }

  testing::NaivePool pool;
  Ledger ledger;
  Bulletin bulletin{pool, ledger, larkspur_chain(), 0, 250};
};

}  // namespace

void run(Input input) {
  static const Published kPublished;
  const ByteView bytes = input.rest();
  const std::string text(bytes.begin(), bytes.end());
  caller_in_forwarded_for(text);
  caller_in_proxy_line(std::string(kProxyLineStart) + text);

  HttpRequest request;
  if (!read_target(text, request)) return;
  for (const Bulletin::List list : {Bulletin::List::kIds, Bulletin::List::kPayees}) {
    auto query = PrefixQuery::parse(request, list);
    if (!query) continue;
    query->wait = {};
    const HttpResponse response = query->answer(kPublished.bulletin);
    std::string body;
    auto next = BodySource::Next::kMore;
    while (next == BodySource::Next::kMore) next = response.source->produce(body);
    if (next == BodySource::Next::kRefused) continue;
    require(next == BodySource::Next::kDone && body.size() < 100 << 10, "an answer ends, and is small");
    require(boost::json::parse(body).as_object().begin()->value().as_array().size() <= query->limit,
            "an answer is JSON, within its limit");
  }
}

}  // namespace larkspur::fuzz
