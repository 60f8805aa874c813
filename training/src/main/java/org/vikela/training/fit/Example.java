package org.vikela.training.fit;

/** One term of the loss. */
@FunctionalInterface
public interface Example {
  /** Adds the derivative of this term, at the gradient's network, to {@code gradient}. */
  void addGradient(Gradient gradient);
}
