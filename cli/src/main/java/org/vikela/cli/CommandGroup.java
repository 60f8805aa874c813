package org.vikela.cli;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help;

/** Subcommands that {@code --help} lists under one heading. */
record CommandGroup(String heading, List<Class<?>> commands) {
  CommandGroup(String heading, Class<?>... commands) {
    this(heading, List.of(commands));
  }

  String renderList(Help help) {
    Map<String, Help> members = new LinkedHashMap<>();
    for (Class<?> command : commands) {
      String name = command.getAnnotation(Command.class).name();
      Help member = help.subcommands().get(name);
      if (member != null) {
        members.put(name, member);
      }
    }
    return members.isEmpty()
        ? ""
        : help.createHeading("%n" + heading + ":%n") + help.commandList(members);
  }
}
