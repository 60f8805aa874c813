package org.vikela.core.burn;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import org.vikela.core.platform.AuditEvent;
import org.vikela.core.platform.WriteBatch;

/** Creates the answers and events of a faulty product, for the tests of the checkers. */
final class DoctoredRuns {
  private DoctoredRuns() {}

  static void assertViolation(String violation, Runnable action) {
    assertThatThrownBy(action::run)
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining(violation);
  }

  static WriteBatch createBatch(AuditEvent event) {
    return new WriteBatch(List.of(), List.of(event));
  }

  /** Returns a copy of {@code original} whose component {@code name} is {@code value}. */
  static <T extends Record> T replaceComponent(
      Class<T> type, T original, String name, Object value) {
    RecordComponent[] components = type.getRecordComponents();
    Class<?>[] types = new Class<?>[components.length];
    Object[] values = new Object[components.length];
    try {
      for (int index = 0; index < components.length; index++) {
        types[index] = components[index].getType();
        values[index] = components[index].getAccessor().invoke(original);
      }
      values[Arrays.stream(components).map(RecordComponent::getName).toList().indexOf(name)] =
          value;
      return type.getConstructor(types).newInstance(values);
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("cannot copy " + type, e);
    }
  }
}
