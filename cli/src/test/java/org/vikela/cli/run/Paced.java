package org.vikela.cli.run;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.Tag;

/**
 * Marks a test whose processes must keep pace with the wall clock. {@code .ci/run} runs these one
 * at a time, after all other tests. See journal/bugs/wall-time-in-fault-tests.md.
 */
@Target({ElementType.TYPE, ElementType.METHOD})
@Retention(RetentionPolicy.RUNTIME)
@Tag("paced")
public @interface Paced {}
