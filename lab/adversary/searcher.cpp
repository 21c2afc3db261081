#include "lab/adversary/searcher.hpp"

namespace larkspur::lab {
namespace {

constexpr Duration kSearcherNewsEvery = 20ms;

}  // namespace

void Searcher::receive(Now now, PeerId peer, wire::Message&& message) {
  if (hooks_.heard) hooks_.heard(now, peer, message);
  peer_.receive(now, peer, std::move(message));
  for (; shared_ < peer_.overheard().size(); ++shared_) heard_.add(peer_.overheard()[shared_]);
}

void Searcher::tick(Now now) {
  if (now.time >= news_at_) {
    news_at_ = now.time + kSearcherNewsEvery;
    peer_.heard_elsewhere(now.time, heard_.read().subspan(read_));
    read_ = heard_.read().size();
    shared_ = peer_.overheard().size();
  }
  peer_.tick(now);
}

}  // namespace larkspur::lab
