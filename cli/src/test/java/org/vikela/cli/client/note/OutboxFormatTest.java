package org.vikela.cli.client.note;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OutboxFormatTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          'state':'delivered','attachments':[{'state':'saved'},{'state':'delivered'}] | delivered, with 1 of 2 attachments
          'state':'delivered','attachments':[{'state':'delivered'}] | delivered
          'retracted_by':'1','retraction_state':'saved' | the retraction is NOT DELIVERED yet
          'retracted_by':'1','retraction_state':'expired_unconfirmed' | the retraction has FAILED
          'retracted_by':'1','retraction_state':'delivered' | RETRACTED by message 1
          'state':'delivered','corrected_by':'2' | delivered; REPLACED by message 2
          'state':'saved','corrects':'1' | saved; CORRECTS message 1
          'replication':'pending','loss_suspected':true | WARNING: the facility may have lost it
          'priority':'urgent','recent_receipt_delays_s':[7200,null,600] | delays: 2 h, none, 10 min
          'priority':'urgent','recent_receipt_delays_s':[7200,null] | MAY TAKE DAYS: escalate by other means
          """)
  void headingStatesNoMoreThanTheReceiptsProve(String fields, String expectedEnd)
      throws IOException {
    String json = "{" + fields.replace('\'', '"') + "}";

    assertThat(OutboxFormat.formatHeading(new ObjectMapper().readTree(json))).endsWith(expectedEnd);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          'visits':[{'reason':'relay','device':{'name':'Shop','device_id':'s1'}}] | hand it over to Shop (s1), which much of the village passes.
          'last_signal':{'age_s':10800,'near':{'name':'Juma'}} | last had one about 3 h ago, near Juma.
          'last_signal':{} | last had one at an unknown time.
          """)
  void adviceStatesOnlyWhatTheDeviceKnows(String fields, String expectedEnd) throws IOException {
    String json = ("{'advice':{" + fields + "}}").replace('\'', '"');

    assertThat(OutboxFormat.formatNote(new ObjectMapper().readTree(json))).endsWith(expectedEnd);
  }
}
