package org.vikela.runtime.odk;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PatientNamesTest {
  @ParameterizedTest
  @CsvSource({
    "/chw_name=Amina;/child_name=Baraka,,Baraka",
    "/name=Amina;/patient/Patient-Name=Baraka,Referral 7,Baraka",
    "/patient_name=Amina;/vikela_patient=Baraka,,Baraka",
    "/p/first_name=Baraka;/p/last_name=Ouma;/mother/first_name=Neema,,Baraka Ouma",
    "/nom_du_patient=Awa;/nom=Koné,,Awa",
    "/jina_la_mgonjwa=Zuri,,Zuri",
    "/name=Amina,Baraka Ouma,Baraka Ouma",
    "/patient=3f2504e0-4f89-11d3-9a0c-0305e82c3301;/village_name=Kisian,,''"
  })
  void findsThePatientAndNobodyElse(
      String answers, @Nullable String instanceName, String expected) {
    List<Answers.Item> items =
        Stream.of(answers.split(";", -1))
            .map(answer -> answer.split("=", -1))
            .map(parts -> new Answers.Item("", parts[1], parts[1], 0, false, parts[0]))
            .toList();

    assertThat(PatientNames.findName(items, Objects.toString(instanceName, "")))
        .isEqualTo(expected);
  }
}
