package org.vikela.core.narrowband;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.message.MessageInspector;

class MovedGatewayTest extends NarrowbandFixture {
  @Test
  void openLinkLeadsToTheGatewaysNewVillage() {
    connectPath(0, clinic, post);
    Enrolment enrolment = post.getIdentity().getMember().enrolment();
    authority
        .getAuthority()
        .editMember(
            enrolment.withVillage(farWorker.getIdentity().getMember().enrolment().village()));
    authority.pushRoster(clinic, post);

    sendReferral(clinic, farWorker, 100);
    network.runFor(SETUP_MICROS);

    assertThat(MessageInspector.listCopies(post.getStore())).hasSize(1);
  }
}
