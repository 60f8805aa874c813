package org.vikela.core;

import static com.tngtech.archunit.core.domain.JavaCall.Predicates.target;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.type;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.nameMatching;
import static com.tngtech.archunit.core.domain.properties.HasOwner.Predicates.With.owner;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.fields;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaField;
import com.tngtech.archunit.core.domain.JavaModifier;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.lang.reflect.Field;
import java.util.HashSet;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.platform.Store;
import org.vikela.core.platform.Table;
import org.vikela.core.platform.WriteBatch;

class ArchitectureTest {
  private static final String HIDDEN_PACKAGE_PATTERN =
      "org.vikela.core.(witness|(message|file).(?!api|model).+)";
  private static final JavaClasses CORE =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .importPackages("org.vikela.core");

  @Test
  void coreStartsNoThreadAndDoesNoInputOrOutput() {
    noClasses()
        .should()
        .dependOnClassesThat()
        .haveNameMatching(
            "java\\.(lang\\.(Thread|Runtime|Process.*)|util\\.Timer|io\\.(File|RandomAccess).*"
                + "|util\\.concurrent\\.(Executor|ForkJoin|Completable).*"
                + "|nio\\.(file|channels)\\..*|net\\..*)")
        .check(CORE);
    noClasses().should().callMethodWhere(target(nameMatching("parallel.*"))).check(CORE);
  }

  @Test
  void coreReadsNoSystemClockOrEnvironment() {
    assertNotCalled(System.class, "currentTimeMillis|nanoTime|getenv|getProperty|identityHashCode");
    noClasses()
        .should()
        .dependOnClassesThat()
        .haveNameMatching("java\\.time\\..*|java\\.util\\.(Date|Calendar)")
        .check(CORE);
  }

  @Test
  void coreUsesOnlyThePlatformsEntropy() {
    assertNotCalled(Math.class, "random");
    noClasses()
        .should()
        .callConstructor(Random.class)
        .orShould()
        .callConstructor(SplittableRandom.class)
        .orShould()
        .dependOnClassesThat()
        .haveNameMatching(".*\\.(SecureRandom|ThreadLocalRandom|UUID|IdentityHashMap|WeakHashMap)")
        .check(CORE);
  }

  @Test
  void coreUsesNoFunctionWhoseRoundingDependsOnTheProcessor() {
    assertNotCalled(Math.class, "exp|expm1|log|log10|log1p|pow|sin|cos|tan|tanh|cbrt");
  }

  @Test
  void coreHasNoMutableStaticField() {
    fields().that().areStatic().should().beFinal().check(CORE);
  }

  @Test
  void onlyTheDeviceCommitsAndReleasesOutput() {
    noClasses()
        .that()
        .doNotBelongToAnyOf(Device.class)
        .should()
        .callMethodWhere(
            target(owner(type(Kernel.class))).and(target(nameMatching("commit|drainOutput"))))
        .check(CORE);
    noClasses()
        .that()
        .doNotBelongToAnyOf(Kernel.class)
        .and()
        .resideOutsideOfPackage("org.vikela.core.migration")
        .should()
        .callMethod(Store.class, "commit", WriteBatch.class)
        .check(CORE);
  }

  @Test
  void tableIdsAreUnique() throws IllegalAccessException {
    Set<Table> tables = new HashSet<>();
    for (JavaClass type : CORE) {
      for (JavaField field : type.getFields()) {
        if (field.getRawType().isEquivalentTo(Table.class)
            && field.getModifiers().contains(JavaModifier.STATIC)) {
          Field constant = field.reflect();
          constant.setAccessible(true);
          tables.add((Table) constant.get(null));
        }
      }
    }
    assertThat(tables)
        .hasSizeGreaterThan(40)
        .map(Table::id)
        .doesNotHaveDuplicates()
        .isSubsetOf(IntStream.of(Table.listCoreIds()).boxed().toList());
  }

  @Test
  void packagesHaveNoCycle() {
    slices().matching("org.vikela.core.(**)").should().beFreeOfCycles().check(CORE);
  }

  @Test
  void typeOfHiddenPackageIsPublicOnlyIfAnotherPackageUsesIt() {
    assertThat(CORE)
        .filteredOn(type -> type.getPackageName().matches(HIDDEN_PACKAGE_PATTERN))
        .filteredOn(
            type -> type.isTopLevelClass() && type.getModifiers().contains(JavaModifier.PUBLIC))
        .isNotEmpty()
        .filteredOn(type -> !isUsedByAnotherPackage(type))
        .isEmpty();
  }

  private static boolean isUsedByAnotherPackage(JavaClass type) {
    return type.getDirectDependenciesToSelf().stream()
        .anyMatch(use -> !use.getOriginClass().getPackageName().equals(type.getPackageName()));
  }

  private static void assertNotCalled(Class<?> ownerClass, String methodPattern) {
    noClasses()
        .should()
        .callMethodWhere(target(owner(type(ownerClass))).and(target(nameMatching(methodPattern))))
        .check(CORE);
  }
}
