package org.vikela.core.file.local;

import org.vikela.core.cache.Valuation;
import org.vikela.core.file.catalog.Title;

/** A title that this device wants, and how much. */
public record Download(Title title, Valuation valuation) {}
