// Derives the manual page and the shell completion from the command tree, so neither can go stale.
#include <absl/strings/str_replace.h>

#include "base/version.h"
#include "cli/command.h"

namespace steadydisk {
namespace {

using Visitor = std::function<void(const std::string& path, const CLI::App& command)>;

// An empty group hides a command.
std::vector<const CLI::App*> list_subcommands(const CLI::App& command) {
  return command.get_subcommands([](const CLI::App* child) { return !child->get_group().empty(); });
}

void visit_commands(const std::string& path, const CLI::App& command, const Visitor& visit) {
  visit(path, command);
  for (const CLI::App* child : list_subcommands(command)) {
    visit_commands(path + " " + child->get_name(), *child, visit);
  }
}

std::string escape_roff(const std::string& text) {
  return "\\&" +
         absl::StrReplaceAll(text, {{"\\", "\\e"}, {"-", "\\-"}, {"\n", " "}, {"\"", "\\(dq"}});
}

void print_manual_section(const std::string& path, const CLI::App& command) {
  const auto options = command.get_options(
      [&](const CLI::Option* option) { return option != command.get_help_ptr(); });
  std::string title = path;
  for (const CLI::Option* option : options) {
    title += option->get_positional() ? " " + option->get_name() : "";
  }
  fmt::print(".SS \"{}\"\n{}\n", escape_roff(title), escape_roff(command.get_description()));
  for (const CLI::Option* option : options) {
    const bool has_value = !option->get_positional() && option->get_expected_max() > 0;
    const std::string type_name = option->get_type_name();
    fmt::print(".TP\n\\fB{}\\fR {}\n{}{}\n", escape_roff(option->get_name()),
               has_value ? escape_roff(type_name.substr(0, type_name.find(':'))) : "",
               escape_roff(option->get_description()), option->get_required() ? " (required)" : "");
  }
}

void print_manual(const CLI::App& app) {
  fmt::print(R"(.TH STEADYDISK 1 "" "steadydisk {}"
.SH NAME
steadydisk \- a replicated block store for virtual machine disks
.SH SYNOPSIS
\fBsteadydisk\fR [\fB\-\-config\fR \fIFILE\fR] [\fB\-\-json\fR] \fICOMMAND\fR ...
.SH COMMANDS
)",
             get_release());
  visit_commands(app.get_name(), app, print_manual_section);
  fmt::print(R"(.SH EXIT STATUS
0 on success, 1 if the command failed, and 2 for a usage error.
.SH ENVIRONMENT
.TP
.B STEADYDISK_CONFIG
The client.toml that the administrative commands use without \fB\-\-config\fR.
.SH SEE ALSO
The manual in share/doc/steadydisk/docs, starting with quickstart.md.
)");
}

void print_completion(const CLI::App& app) {
  fmt::print("# Bash completion for steadydisk.\n_steadydisk() {{\n  local -A words=(\n");
  visit_commands(app.get_name(), app, [](const std::string& path, const CLI::App& command) {
    std::vector<std::string> words;
    for (const CLI::App* child : list_subcommands(command)) {
      words.push_back(child->get_name());
    }
    for (const CLI::Option* option : command.get_options()) {
      for (const std::string& name : option->get_lnames()) {
        words.push_back("--" + name);
      }
    }
    fmt::print("    ['{}']='{}'\n", path, fmt::join(words, " "));
  });
  fmt::print("{}", R"bash(  )
  local command=steadydisk current=${COMP_WORDS[COMP_CWORD]} word
  for word in "${COMP_WORDS[@]:1:COMP_CWORD-1}"; do
    if [[ -n ${words["$command $word"]-} ]]; then
      command+=" $word"
    fi
  done
  COMPREPLY=()
  # A flag's value, and an argument that is no subcommand, complete as file names.
  if [[ $current == -* ]]; then
    mapfile -t COMPREPLY < <(compgen -W "${words[$command]} --config --json" -- "$current")
  elif [[ ${COMP_WORDS[COMP_CWORD-1]} != -* || ${COMP_WORDS[COMP_CWORD-1]} == --json ]]; then
    mapfile -t COMPREPLY < <(compgen -X '-*' -W "${words[$command]}" -- "$current")
  fi
}
complete -o default -F _steadydisk steadydisk
)bash");
}

}  // namespace

void add_generate_commands(CLI::App& app, CommandContext& context) {
  CLI::App& group =
      *add_command_group(app, "generate", "Print files for the installation").group("");
  context.add_command(group, "manual", "Print the manual page", [&app] {
    print_manual(app);
    return Result<>();
  });
  context.add_command(group, "completion", "Print the Bash completion", [&app] {
    print_completion(app);
    return Result<>();
  });
}

}  // namespace steadydisk
