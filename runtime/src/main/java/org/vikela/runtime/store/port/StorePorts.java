package org.vikela.runtime.store.port;

/** The platform under a store. */
public record StorePorts(SqlConnection.Driver sql, FilePort files) {}
