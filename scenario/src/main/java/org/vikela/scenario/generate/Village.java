package org.vikela.scenario.generate;

import java.util.List;

/** The device indexes of a village's workers and of the facilities that serve it. */
record Village(
    String name,
    int post,
    int supervisor,
    int clinic,
    int courier,
    int hospital,
    List<Integer> workers) {}
