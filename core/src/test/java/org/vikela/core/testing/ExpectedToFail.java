package org.vikela.core.testing;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a test that shows an entry of docs/known-issues.md. The test runs, and fails the build if
 * it passes or fails for another reason. {@code -Dgroups=known-issue} selects these tests.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@Tag("known-issue")
@ExtendWith(ExpectedFailure.class)
public @interface ExpectedToFail {
  /** A substring of the message of the {@link AssertionError} that the test must throw. */
  String message();
}
