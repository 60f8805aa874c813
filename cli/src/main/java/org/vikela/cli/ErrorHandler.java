package org.vikela.cli;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.IExecutionExceptionHandler;
import picocli.CommandLine.IParameterExceptionHandler;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.UnmatchedArgumentException;

/**
 * Maps exceptions to messages and exit statuses: bad input is one line and status 2, an I/O error
 * is one line and status 1, and anything else is a stack trace and status 1.
 */
final class ErrorHandler implements IParameterExceptionHandler, IExecutionExceptionHandler {
  private static final String PREFIX = "vikela: ";

  /** The disjoint exception types that mean bad input, each with the cause its message omits. */
  private static final Map<Class<? extends Exception>, String> BAD_INPUT_SUFFIXES =
      Map.of(
          IllegalArgumentException.class, "",
          FileNotFoundException.class, "",
          NoSuchFileException.class, ": no such file or directory",
          NotDirectoryException.class, ": not a directory",
          FileAlreadyExistsException.class, ": already exists",
          AccessDeniedException.class, ": permission denied");

  @Override
  public int handleParseException(ParameterException exception, String[] arguments) {
    CommandLine commandLine = exception.getCommandLine();
    PrintWriter errors = commandLine.getErr();
    errors.println(PREFIX + exception.getMessage());
    UnmatchedArgumentException.printSuggestions(exception, errors);
    errors.printf("Run '%s --help' for usage.%n", commandLine.getCommandSpec().qualifiedName());
    return ExitCode.USAGE;
  }

  @Override
  public int handleExecutionException(
      Exception exception, CommandLine commandLine, ParseResult parseResult) {
    Throwable cause = unwrapCause(exception);
    if (Stream.iterate(cause, Objects::nonNull, Throwable::getCause)
        .anyMatch(OutOfMemoryError.class::isInstance)) {
      return reportOutOfMemory(commandLine);
    }
    String message = PREFIX + Objects.requireNonNullElse(cause.getMessage(), cause.toString());
    for (var entry : BAD_INPUT_SUFFIXES.entrySet()) {
      if (entry.getKey().isInstance(cause)) {
        commandLine.getErr().println(message + entry.getValue());
        return ExitCode.USAGE;
      }
    }
    commandLine.getErr().println(message);
    if (!(cause instanceof IOException)) {
      exception.printStackTrace(commandLine.getErr());
    }
    return ExitCode.SOFTWARE;
  }

  static int reportOutOfMemory(CommandLine commandLine) {
    commandLine
        .getErr()
        .println(PREFIX + "out of memory; raise the heap limit, as in JAVA_OPTS=-Xmx2g");
    return ExitCode.SOFTWARE;
  }

  private static Throwable unwrapCause(Throwable exception) {
    boolean isWrapper =
        exception instanceof UncheckedIOException
            || exception instanceof ExecutionException
            || exception instanceof CompletionException;
    Throwable cause = exception.getCause();
    return cause != null && (isWrapper || isCopyOf(exception, cause))
        ? unwrapCause(cause)
        : exception;
  }

  /** A parallel stream rethrows another thread's exception as such a copy. */
  private static boolean isCopyOf(Throwable exception, Throwable cause) {
    return exception.getClass().equals(cause.getClass())
        && cause.toString().equals(exception.getMessage());
  }
}
