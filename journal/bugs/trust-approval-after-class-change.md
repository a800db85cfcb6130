# A joined device became a robot without an approval

A model review read that the need for an approval depended on the class at the join. Adding that class to `robot_classes` later gave its members leases without one.

**Cause.** The join set the roster's flag only for a robot.

**Fix.** Every join sets it, and it applies while the member is a robot. `members approve` can precede the change of class. Members that joined under 0.4.0 keep their flags.

**Cost.** A site with a joined member has one more byte for each member in its roster. Joined devices stop when their class becomes a robot's, until they are approved.

**Test.** `TestJoinedMemberNeedsAnApprovalOnceItsClassIsARobotClass`
