// A stock QuickFIX C++ initiator. Usage: quickfix-initiator SETTINGS_FILE [LOGON_FIELDS]
// It sends each line of standard input as a message, and logs out at its end. It prints "logon" for each logon, and each
// application message and Reject. Fields are written as tag=value|tag=value.
#include <quickfix/Application.h>
#include <quickfix/FileStore.h>
#include <quickfix/Session.h>
#include <quickfix/SocketInitiator.h>

#include <algorithm>
#include <iostream>
#include <sstream>

static void addFields(FIX::Message& message, const std::string& text) {
  std::istringstream fields(text);
  for (std::string field; std::getline(fields, field, '|');) {
    int tag = std::stoi(field);
    FIX::FieldMap& part = FIX::Message::isHeaderField(tag) ? static_cast<FIX::FieldMap&>(message.getHeader()) : message;
    part.setField(tag, field.substr(field.find('=') + 1));
  }
}

static void printMessage(const FIX::Message& message) {
  std::string text = message.toString();
  std::replace(text.begin(), text.end(), '\1', '|');
  std::cout << text << std::endl;
}

static bool hasType(const FIX::Message& message, const std::string& type) {
  return message.getHeader().getField(FIX::FIELD::MsgType) == type;
}

struct Printer : FIX::NullApplication {
  std::string logonFields;

  void onLogon(const FIX::SessionID&) override { std::cout << "logon" << std::endl; }

  void toAdmin(FIX::Message& message, const FIX::SessionID& id) override {
    if (hasType(message, FIX::MsgType_Logon)) {
      addFields(message, logonFields);
      if (FIX::Session::lookupSession(id)->getExpectedTargetNum() == 1) message.setField(FIX::ResetSeqNumFlag(true));
    }
    if (hasType(message, FIX::MsgType_Reject)) printMessage(message);
  }

  void fromAdmin(const FIX::Message& message, const FIX::SessionID&) noexcept override {
    if (hasType(message, FIX::MsgType_Reject)) printMessage(message);
  }

  void fromApp(const FIX::Message& message, const FIX::SessionID&) noexcept override { printMessage(message); }
};

int main(int argumentCount, char** arguments) {
  Printer printer;
  printer.logonFields = argumentCount > 2 ? arguments[2] : "";
  FIX::SessionSettings settings(arguments[1]);
  FIX::FileStoreFactory stores(settings);
  FIX::SocketInitiator initiator(printer, stores, settings);
  initiator.start();
  for (std::string line; std::getline(std::cin, line);) {
    FIX::Message message;
    message.setField(FIX::TransactTime());
    addFields(message, line);
    FIX::Session::sendToTarget(message, *settings.getSessions().begin());
  }
  initiator.stop();
}
