// The `Engine` as a map, for the store's model and for tests on a folder in memory.
//
// Each commit is one synced record of the file `ledger-tables`. So whatever a test's folder does to files, it
// does to the engine: a crash keeps a prefix of the commits.
#pragma once

#include <map>
#include <mutex>

#include "store/disk/engine.hpp"
#include "store/disk/record_file.hpp"

namespace larkspur::store {

class MapEngine final : public Engine {
 public:
  static constexpr const char* kFile = "ledger-tables";

  explicit MapEngine(Folder& folder) : folder_(folder) {
    try {
      file_ = RecordFile::recover(folder, kFile, [this](std::size_t, ByteView record) { apply(record); });
    } catch (const Damage& damage) {
      throw DamagedTables(damage.what());
    }
    undo_ = std::make_shared<Undo>();
  }

  std::shared_ptr<const TableView> view() override {
    const std::lock_guard lock(mutex_);
    return std::make_shared<View>(*this, undo_);
  }
  void commit(const Batch& batch) override { write(encode(batch)); }
  std::unique_ptr<AccountsDraft> draft_accounts() override { return std::make_unique<Draft>(); }
  void replace_accounts(std::unique_ptr<AccountsDraft> draft, const Batch& batch) override {
    Batch cleared;
    view()->scan(Table::kAccounts, {}, [&](ByteView key, ByteView) {
      cleared.erase(Table::kAccounts, key);
      return true;
    });
    write(encode(batch, encode(dynamic_cast<Draft&>(*draft).rows, encode(cleared))));
  }

 private:
  static constexpr std::uint32_t kErased = UINT32_MAX;
  using Sizes = std::array<std::uint32_t, 2>;  // of a key, which begins with its table, and of a value

  // What the rows were before one commit.
  struct Undo {
    std::map<Bytes, std::optional<Bytes>> before;
    std::shared_ptr<Undo> next;
  };

  struct Draft final : AccountsDraft {
    void add(ByteView key, ByteView value) override { rows.put(Table::kAccounts, key, value); }
    Batch rows;
  };

  class View final : public TableView {
   public:
    View(MapEngine& engine, std::shared_ptr<Undo> undo) : engine_(engine), undo_(std::move(undo)) {}

    std::optional<Bytes> get(Table table, ByteView key) const override { return at(key_in(table, key)); }
    void scan_from(Table table, ByteView prefix, ByteView from, const Visitor& visit) const override {
      const Bytes first = key_in(table, prefix);
      for (auto key = next_key(key_in(table, from));
           key && key->size() >= first.size() &&
           std::ranges::equal(ByteView(*key).first(first.size()), first);) {
        if (const auto value = at(*key); value && !visit(ByteView(*key).subspan(1), *value)) return;
        key->push_back(0);
        key = next_key(*key);
      }
    }

   private:
    std::optional<Bytes> at(const Bytes& key) const {
      const std::lock_guard lock(engine_.mutex_);
      for (const Undo* undo = undo_.get(); undo != nullptr; undo = undo->next.get()) {
        if (const auto found = undo->before.find(key); found != undo->before.end()) return found->second;
      }
      const auto found = engine_.rows_.find(key);
      return found != engine_.rows_.end() ? std::optional(found->second) : std::nullopt;
    }
    // The first from this one on that may be in the view.
    std::optional<Bytes> next_key(const Bytes& from) const {
      const std::lock_guard lock(engine_.mutex_);
      std::optional<Bytes> least;
      const auto consider = [&](const auto& rows) {
        const auto found = rows.lower_bound(from);
        if (found != rows.end() && (!least || found->first < *least)) least = found->first;
      };
      consider(engine_.rows_);
      for (const Undo* undo = undo_.get(); undo != nullptr; undo = undo->next.get()) consider(undo->before);
      return least;
    }

    MapEngine& engine_;
    std::shared_ptr<Undo> undo_;
  };

  static Bytes key_in(Table table, ByteView key) {
    Bytes whole(1 + key.size(), static_cast<std::uint8_t>(table));
    std::ranges::copy(key, whole.begin() + 1);
    return whole;
  }
  static void encode_row(const Bytes& key, std::optional<ByteView> value, Bytes& out) {
    const Sizes sizes{static_cast<std::uint32_t>(key.size()),
                      value ? static_cast<std::uint32_t>(value->size()) : kErased};
    for (const ByteView part : {bytes_of(sizes), ByteView(key), value.value_or(ByteView())})
      out.insert(out.end(), part.begin(), part.end());
  }
  static Bytes encode(const Batch& batch, Bytes out = {}) {
    batch.visit([&](Table table, ByteView key, std::optional<ByteView> value) {
      encode_row(key_in(table, key), value, out);
    });
    return out;
  }

  void apply(ByteView record) {
    const std::lock_guard lock(mutex_);
    while (!record.empty()) {
      const auto [key_size, value_size] = load<Sizes>(record, 0);
      const ByteView name = record.subspan(sizeof(Sizes), key_size);
      const ByteView value = record.subspan(sizeof(Sizes) + key_size, value_size == kErased ? 0 : value_size);
      record = record.subspan(sizeof(Sizes) + name.size() + value.size());
      const Bytes key(name.begin(), name.end());
      auto old = rows_.extract(key);
      live_bytes_ -= old ? sizeof(Sizes) + key.size() + old.mapped().size() : 0;
      if (undo_) undo_->before.try_emplace(key, old ? std::optional(std::move(old.mapped())) : std::nullopt);
      if (value_size == kErased) continue;
      rows_.try_emplace(key, value.begin(), value.end());
      live_bytes_ += sizeof(Sizes) + key.size() + value.size();
    }
    if (undo_) undo_ = undo_->next = std::make_shared<Undo>();
  }

  void write(const Bytes& record) {
    const std::lock_guard writing(writing_);
    if (!file_ || (file_->size() > (2 * live_bytes_) + (4 * kDiskPage) &&
                   folder_.space().has_room_for_copy(live_bytes_ + record.size()))) {
      Bytes all;
      for (const auto& [key, value] : rows_) encode_row(key, value, all);
      file_ = RecordFile::draft(folder_, kFile);
      file_->add(all, {});
    }
    file_->add(record, {});
    file_->sync();
    file_->sync_mark();
    apply(record);
  }

  Folder& folder_;
  std::mutex writing_;
  std::optional<RecordFile> file_;
  std::mutex mutex_;  // for all that follows
  std::map<Bytes, Bytes> rows_;
  std::size_t live_bytes_ = 0;
  std::shared_ptr<Undo> undo_;  // for the next commit
};

class FolderWithMap : public Folder {
 public:
  std::unique_ptr<Engine> open_tables(bool creates) override {
    return creates || open(MapEngine::kFile) ? std::make_unique<MapEngine>(*this) : nullptr;
  }
  void remove_tables() override {
    remove(MapEngine::kFile);
    remove(MapEngine::kFile + std::string(RecordFile::kDraftSuffix));
    sync();
  }
};

}  // namespace larkspur::store
