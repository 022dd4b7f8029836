package io.tidemark.cli.io;

import io.tidemark.protocol.base.InvalidInputException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.IExecutionExceptionHandler;
import picocli.CommandLine.IParameterExceptionHandler;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.UnmatchedArgumentException;

/** Prints an expected failure as one line. Any other exception is a bug and keeps its stack trace. */
public final class ErrorReporter implements IParameterExceptionHandler, IExecutionExceptionHandler {
    /** The message of these exceptions is only a path. */
    private static final Map<Class<?>, String> FILE_ERRORS = Map.of(
            NoSuchFileException.class, ": no such file or directory",
            AccessDeniedException.class, ": permission denied",
            NotDirectoryException.class, ": not a directory",
            FileAlreadyExistsException.class, ": file exists",
            DirectoryNotEmptyException.class, ": directory not empty");

    @Override
    public int handleParseException(ParameterException exception, String[] arguments) {
        CommandLine command = exception.getCommandLine();
        printError(command, exception);
        if (!command.getSubcommands().isEmpty() && !(exception instanceof UnmatchedArgumentException)) {
            command.usage(command.getErr());
            return ExitCode.USAGE;
        }
        UnmatchedArgumentException.printSuggestions(exception, command.getErr());
        command.getErr()
                .printf("Run '%s --help' for usage.%n", command.getCommandSpec().qualifiedName());
        return ExitCode.USAGE;
    }

    @Override
    public int handleExecutionException(Exception exception, CommandLine command, ParseResult parseResult)
            throws Exception {
        Throwable cause = unwrapCause(exception);
        if (cause instanceof InvalidInputException) {
            printError(command, cause);
            return ExitCode.USAGE;
        }
        if (cause instanceof IOException || cause instanceof CommandFailedException) {
            printError(command, cause);
            return ExitCode.SOFTWARE;
        }
        throw exception;
    }

    private static Throwable unwrapCause(Throwable error) {
        boolean isWrapper = error instanceof UncheckedIOException
                || error instanceof ExecutionException
                || error instanceof CompletionException;
        return isWrapper && error.getCause() != null ? unwrapCause(error.getCause()) : error;
    }

    private static void printError(CommandLine command, Throwable error) {
        String message = Objects.requireNonNullElse(error.getMessage(), error.toString());
        command.getErr().println("tidemark: " + message + FILE_ERRORS.getOrDefault(error.getClass(), ""));
    }
}
