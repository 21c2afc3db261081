#include "lab/estimators/sightings_folder.hpp"

#include <fmt/os.h>

#include <map>
#include <set>

#include "lab/scenario/format/csv_reader.hpp"

namespace larkspur::lab {
namespace {

namespace fs = std::filesystem;

std::string_view name(NodeKind kind) { return kind == NodeKind::kHome ? "home" : "public"; }

std::string number_or_nothing(NodeIndex node) { return node == kNoNode ? "" : fmt::to_string(node); }

void write_csv(const fs::path& file, std::string_view columns, auto write_rows) {
  fmt::ostream out = fmt::output_file(file.string());
  out.print("{}\n", columns);
  write_rows(out);
  out.close();
}

void write_knowledge(const Knowledge& knowledge, const fs::path& folder) {
  const auto by_node = [&](const char* file, std::string_view columns, auto write_rows) {
    write_csv(folder / file, columns, [&](fmt::ostream& out) {
      for (NodeIndex node = 0; node < knowledge.nodes.size(); ++node)
        write_rows(out, node, knowledge.nodes[node]);
    });
  };
  by_node("nodes.csv", "node,kind,role", [](fmt::ostream& out, NodeIndex node, const KnownNode& known) {
    out.print("{},{},{}\n", node, name(known.kind),
              known.swallows ? "dropping-spy"
              : known.spy    ? "spy"
                             : "suspect");
  });
  by_node("links.csv", "from,to", [](fmt::ostream& out, NodeIndex node, const KnownNode& known) {
    for (const KnownLink& link : known.side(true)) out.print("{},{}\n", node, link.peer);
  });
  by_node("latencies.csv", "from,to,seconds", [](fmt::ostream& out, NodeIndex node, const KnownNode& known) {
    for (const KnownLink& link : known.side(true)) out.print("{},{},{:.6f}\n", node, link.peer, link.latency);
    std::map<NodeIndex, double> hops;
    for (const auto& [link, open] : known.quiet) hops[link.peer] = link.latency;
    for (const KnownLink& link : known.side(true)) hops.erase(link.peer);
    for (const auto& [hop, latency] : hops) out.print("{},{},{:.6f}\n", node, hop, latency);
  });
  by_node("passing_links.csv", "from,to,seconds,begin,end",
          [](fmt::ostream& out, NodeIndex node, const KnownNode& known) {
            for (const auto& [link, open] : known.passing) {
              if (!link.outbound) continue;
              out.print("{},{},{:.6f},{:.6f},{:.6f}\n", node, link.peer, link.latency, to_seconds(open.begin),
                        to_seconds(open.end));
            }
          });
  by_node(
      "link_times.csv", "from,to,begin,end", [](fmt::ostream& out, NodeIndex node, const KnownNode& known) {
        for (const auto& [link, open] : known.dialled)
          out.print("{},{},{:.6f},{:.6f}\n", node, link.peer, to_seconds(open.begin), to_seconds(open.end));
      });
  by_node(
      "quiet_links.csv", "from,to,begin,end", [](fmt::ostream& out, NodeIndex node, const KnownNode& known) {
        for (const auto& [link, open] : known.quiet)
          out.print("{},{},{:.6f},{:.6f}\n", node, link.peer, to_seconds(open.begin), to_seconds(open.end));
      });
  by_node("hidden_hops.csv", "node,hops", [](fmt::ostream& out, NodeIndex node, const KnownNode& known) {
    if (known.hidden_hops > 0) out.print("{},{}\n", node, known.hidden_hops);
  });
  by_node("outages.csv", "node,begin,end", [](fmt::ostream& out, NodeIndex node, const KnownNode& known) {
    for (const Span& outage : known.down)
      out.print("{},{:.6f},{:.6f}\n", node, to_seconds(outage.begin), to_seconds(outage.end));
  });
  write_csv(folder / "partitions.csv", "partition,node,begin,end", [&](fmt::ostream& out) {
    for (std::size_t number = 0; const auto& [span, cut_off] : knowledge.cuts) {
      for (const NodeIndex node : cut_off)
        out.print("{},{},{:.6f},{:.6f}\n", number, node, to_seconds(span.begin), to_seconds(span.end));
      ++number;
    }
  });
}

void write_sightings(const Knowledge& knowledge, const Sightings& sightings, const fs::path& folder) {
  const auto by_sighting = [&](const char* file, std::string_view columns, auto write_row) {
    write_csv(folder / file, columns, [&](fmt::ostream& out) {
      for (std::size_t tx = 0; tx < sightings.size(); ++tx) {
        std::size_t fluffs = 0;
        for (const Sighting& seen : sightings[tx].sightings)
          write_row(out, tx, seen, seen.phase == Phase::kStem || ++fluffs <= kFluffSightingsKept);
      }
    });
  };
  by_sighting("sightings.csv", "tx,payer,seconds,spy,from,from_kind,phase",
              [&](fmt::ostream& out, std::size_t tx, const Sighting& seen, bool early) {
                const KnownNode& from = knowledge.nodes[seen.from];
                if (from.spy || !early) return;
                out.print("{},{},{:.6f},{},{},{},{}\n", tx, sightings[tx].payer, to_seconds(seen.at),
                          seen.spy, seen.from, name(from.kind),
                          seen.phase == Phase::kStem ? "stem" : "fluff");
              });
  by_sighting("stems.csv", "tx,seconds,spy,from,passed_to,hops",
              [](fmt::ostream& out, std::size_t tx, const Sighting& seen, bool) {
                if (seen.phase != Phase::kStem) return;
                out.print("{},{:.6f},{},{},{},{}\n", tx, to_seconds(seen.at), seen.spy, seen.from,
                          number_or_nothing(seen.passed_to), seen.hops);
              });
  by_sighting("launches.csv", "tx,seconds,spy,from",
              [](fmt::ostream& out, std::size_t tx, const Sighting& seen, bool) {
                if (seen.launch) out.print("{},{:.6f},{},{}\n", tx, to_seconds(seen.at), seen.spy, seen.from);
              });
  write_csv(folder / "payers.csv", "tx,payer", [&](fmt::ostream& out) {
    for (std::size_t tx = 0; tx < sightings.size(); ++tx) out.print("{},{}\n", tx, sightings[tx].payer);
  });
}

// `sources` has a `TrueSource` or a `Route` for each transaction.
void write_run(const Knowledge& knowledge, const Sightings& sightings, const auto& sources, auto node_of,
               const fs::path& folder) {
  fs::create_directories(folder);
  write_knowledge(knowledge, folder);
  write_sightings(knowledge, sightings, folder);
  write_csv(folder / "truth.csv", "tx,source,source_kind", [&](fmt::ostream& out) {
    for (std::size_t tx = 0; tx < sources.size(); ++tx) {
      const NodeIndex source = sources[tx].*node_of;
      out.print("{},{},{}\n", tx, source, name(knowledge.nodes[source].kind));
    }
  });
}

void write_lessons(const Lessons& lessons, const fs::path& folder) {
  write_run(lessons.knowledge, lessons.sightings, lessons.routes, &Route::source, folder);
  write_csv(folder / "hops.csv", "tx,from,to", [&](fmt::ostream& out) {
    for (std::size_t tx = 0; tx < lessons.routes.size(); ++tx) {
      for (const Route::Hop& hop : lessons.routes[tx].stem) out.print("{},{},{}\n", tx, hop.from, hop.to);
    }
  });
  write_csv(folder / "launchers.csv", "tx,launcher", [&](fmt::ostream& out) {
    for (std::size_t tx = 0; tx < lessons.routes.size(); ++tx)
      out.print("{},{}\n", tx, number_or_nothing(lessons.routes[tx].launcher));
  });
}

std::vector<TrueSource> read_truth(const fs::path& folder) {
  std::vector<TrueSource> truth;
  for (CsvReader rows(folder / "truth.csv"); rows.next();) {
    if (rows.whole("tx") != truth.size()) rows.reject("tx", "must count up from 0");
    truth.push_back(
        {rows.whole("source"), rows.text("source_kind") == "home" ? NodeKind::kHome : NodeKind::kPublic});
  }
  for (CsvReader rows(folder / "payers.csv"); rows.next();)
    truth[rows.whole("tx", truth.size())].key = rows.whole("payer");
  for (CsvReader rows(folder / "proxied.csv"); rows.next();)
    truth[rows.whole("tx", truth.size())].proxied = true;
  std::set<NodeIndex> went_down;
  for (CsvReader rows(folder / "outages.csv"); rows.next();) went_down.insert(rows.whole("node"));
  for (TrueSource& source : truth) source.went_down = went_down.contains(source.node);
  return truth;
}

std::vector<Guess> read_guesses(const fs::path& file, std::size_t transactions) {
  std::vector<Guess> guesses(transactions, {kNoNode, std::numeric_limits<double>::lowest()});
  for (CsvReader rows(file); rows.next();) {
    Guess& guess = guesses[rows.whole("tx", transactions)];
    if (guess.source != kNoNode) rows.reject("tx", "has a guess already");
    guess = {rows.whole("source"), rows.has("confidence") ? rows.number("confidence") : 0};
  }
  return guesses;
}

}  // namespace

tl::expected<void, std::string> export_sightings(const Blinded& run, const Lessons& lessons,
                                                 const fs::path& folder) {
  try {
    write_run(run.knowledge, run.sightings, run.truth, &TrueSource::node, folder);
    write_csv(folder / "proxied.csv", "tx", [&](fmt::ostream& out) {
      for (std::size_t tx = 0; tx < run.truth.size(); ++tx) {
        if (run.truth[tx].proxied) out.print("{}\n", tx);
      }
    });
    write_lessons(lessons, folder / "rehearsal");
  } catch (const std::system_error& error) {
    return tl::unexpected(
        fmt::format("cannot write the sightings to {}: {}", folder.string(), error.code().message()));
  }
  return {};
}

tl::expected<Privacy, std::string> score_guesses(const fs::path& folder, std::span<const fs::path> files) {
  try {
    const std::vector<TrueSource> truth = read_truth(folder);
    GuessesByEstimator guesses;
    for (const fs::path& file : files) {
      if (!guesses.emplace(file.stem().string(), read_guesses(file, truth.size())).second)
        return tl::unexpected(fmt::format("{}: another file of guesses has this name", file.string()));
    }
    return score_all(guesses, truth);
  } catch (const CsvError& error) {
    return tl::unexpected(std::string(error.what()));
  }
}

}  // namespace larkspur::lab
