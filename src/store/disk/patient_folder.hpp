// A folder whose files try a failed read again, since the error may be a cable's or a network's, and pass.
#pragma once

#include <atomic>
#include <thread>

#include "store/disk/disk.hpp"
#include "store/disk/engine.hpp"

namespace larkspur::store {

class PatientFolder final : public Folder {
 public:
  // How many more pauses all its files may make together.
  using Patience = std::shared_ptr<std::atomic<int>>;

  PatientFolder(std::unique_ptr<Folder> real, Patience patience)
      : real_(std::move(real)), patience_(std::move(patience)) {}

  std::vector<std::string> list() override { return real_->list(); }
  std::unique_ptr<File> open(const std::string& name) override {
    auto file = real_->open(name);
    return file ? std::make_unique<PatientFile>(std::move(file), patience_) : nullptr;
  }
  std::unique_ptr<File> create(const std::string& name) override { return real_->create(name); }
  void rename(const std::string& from, const std::string& to) override { real_->rename(from, to); }
  void remove(const std::string& name) override { real_->remove(name); }
  Space space() override { return real_->space(); }
  void sync() override { real_->sync(); }
  std::unique_ptr<Engine> open_tables(bool creates) override { return real_->open_tables(creates); }
  void remove_tables() override { real_->remove_tables(); }

 private:
  class PatientFile final : public File {
   public:
    PatientFile(std::unique_ptr<File> real, Patience patience)
        : real_(std::move(real)), patience_(std::move(patience)) {}

    std::size_t size() override { return real_->size(); }
    Bytes read(std::size_t offset, std::size_t count) override {
      for (; *patience_ > 0; --*patience_) {
        try {
          return real_->read(offset, count);
        } catch (const Unreadable&) {
          std::this_thread::sleep_for(kBetweenReads);
        }
      }
      return real_->read(offset, count);
    }
    void write(std::size_t offset, ByteView bytes) override { real_->write(offset, bytes); }
    void truncate(std::size_t size) override { real_->truncate(size); }
    void sync() override { real_->sync(); }

   private:
    std::unique_ptr<File> real_;
    Patience patience_;
  };

  std::unique_ptr<Folder> real_;
  Patience patience_;
};

}  // namespace larkspur::store
